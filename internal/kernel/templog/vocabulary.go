package templog

import (
	"slices"
	"strings"
)

// vocabulary is a set of terms. "word" matches a whole word, "stem*" its start, and "*part*" any part.
type vocabulary struct {
	words      map[string]bool
	substrings []string
}

func newVocabulary(terms ...string) vocabulary {
	created := vocabulary{words: map[string]bool{}}
	for term := range strings.FieldsSeq(strings.Map(foldLetter, strings.Join(terms, " "))) {
		if stem, isStem := strings.CutSuffix(term, "*"); isStem {
			created.substrings = append(created.substrings, strings.TrimPrefix(" "+stem, " *"))
		} else {
			created.words[term] = true
		}
	}
	return created
}

func (v vocabulary) matchAny(words []string) bool {
	text := " " + strings.Join(words, " ")
	return slices.ContainsFunc(words, func(word string) bool { return v.words[word] }) ||
		slices.ContainsFunc(v.substrings, func(substring string) bool { return strings.Contains(text, substring) })
}

func (v vocabulary) matchAll(words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !v.words[word] && !v.matchAny([]string{word}) })
}

const (
	probeTerms = `*sensor* probe probes thermocouple thermistor thermometer *fühler* *fuehler* *føler* givare capteur* sonde* sonda* voeler anturi
		czujnik* senzor* sensör* érzékelő čidlo snímač andur jutikl* αισθητ* *センサ* *센서* датчик* *传感器* *探头*`
	loggerTerms = `*logger* device* recorder *gerät* geraet* enregistreur apparei* dispositivo registrador`
	validTerms  = `ok okay good normal valid pass passed fine nominal healthy ready online connected active running logging logged recording
		start started stop stopped end gut gültig ordnung gestartet gestoppt verbunden bon valide normale bueno correcto válido valido goed normaal`
	healthyTerms      = `ok okay good normal valid pass passed fine nominal healthy gut gültig in ordnung i o bon valide normale bueno correcto válido valido goed normaal`
	workingTerms      = `ready online connected active running logging logged recording verbunden`
	directionTerms    = `high low hi lo above below over under upper lower hoch niedrig haut haute bas basse alta alto baja bajo`
	alarmTerms        = directionTerms + ` alarm alarms alert warning critical within limit limits range excursion warm cold alarme alarma allarme`
	limitTerms        = alarmTerms + ` temp temperature too exceeded`
	rangeTerms        = `range limit limits spec tolerance violation breach compliant compliance`
	noFaultTerms      = healthyTerms + ` none inactive clear cleared kein keine aucun aucune geen ingen`
	locationTerms     = `door* lid cool cooling tür tuer porte puerta porta deur dør`
	mountingTerms     = locationTerms + ` defrost* heating compressor fan vent* abtau*`
	humidityTerms     = `hum humid* humed* umid* hygro* rh rf hr *feucht* *fukt* *fugt* *vocht* *kosteus* wilgot* влажн* *湿度* moisture`
	intermittentTerms = `lux light licht speed heading shock tilt accel* vibration motion elapsed duration uptime distance altitude`
	personTerms       = `operator user initials signature by`
	identifierTerms   = `id uuid guid no nr number`
	keyTerms          = identifierTerms + ` key index idx seq* count counter`
	equipmentTerms    = `door* lid battery batt bat defrost* cool cooling heating compressor fan power mains tür tuer porte puerta porta deur dør abtau* batterie`
	statisticTerms    = `min max minimum maximum minimal* maximal* minimo massim* mínim* máxim* maks* avg ave average mean median mittel* durchschnitt*
		moyenne media média promedio gemiddeld* gjennomsnitt* gennemsnit* snitt medel* keskiarvo średnia total* totaal sum summe gesamt* count anzahl nombre
		aantal antal* samples readings records rows points entries measurements messwerte std stdev stddev sd standard* variance mkt kinetic
		high highest low lowest peak höchst* tiefst* limit* *grenz* threshold serial serien* interval* duration dauer excursions alarms
		firmware version checksum resolution accuracy page seite setpoint средн* мин* макс* *平均* *最大* *最小* *最高* *最低*`
	periodTerms = `start* stop* end ended ende begin* finish* first last from period* creat* generat* export* print* download* upload* saved
		report* date datum dato fecha calibrat* kalibr* expir* arriv* depart* erstellt début fin inicio inizio signed configur* activat*`
	remarkTerms = `remark* note* comment* annotation* event* message* detail* info diagnostics action* mark marker marks
		bemerkung* anmerkung* kommentar* notiz* ereignis* hinweis* remarque* événement* observa* comentario* nota notas opmerking* merknad* *备注*`
	consignmentTerms = `vessel ship* schiff voyage trip route consign* carrier haulier forwarder driver fahrer customer client* kunde company firma société empresa
		organi* owner operator opérateur operador user benutzer bediener author contact email mail phone telephone mobile address technician inspector sender receiver recipient origin destination ziel
		country land pays país city site location standort ort lieu ubicación locatie sted warehouse lager* facility department project
		vendor supplier terminal port produ* cargo goods ware commodity variety species packaging incoterm*`
	nameTerms = consignmentTerms + ` *name* *nummer* *navn* naam nom nome nombre num* núm* id no nr sn n serial* série* serie* model* modèle *typ* tipo code class group category schema protocol build job study year week unit shelf zone carton* box* piece* make brand manufactur*
		hersteller fabrica* software firmware version hardware fw app file* datei* format sep toa title titel plot sheet table
		logger datalogger device recorder gerät geraet enregistreur apparei* dispositivo registrador instrument gateway
		*container* conten* reefer trailer truck vehicle fahrzeug flight booking order auftrag* reference ref
		waybill awb invoice po sendung* tracking position room raum
		area aisle bin block cabinet cell compartment deck hold lane level line row section sector slot tank tier tray van wagon wing emplacement
		case copy cycle edition entry episode input item issue leg mission node package parcel part phase priority profile program* sequence session stage step
		building floor dock bay gate rack station asset equipment batch lot charge pallet* seal quantity qty weight
		fridge freezer refrigerat* channel* kanal certificate approved reviewed checked prepared by signature language mac imei
		*型号* *序列号* *设备* *名称* *编号* модель серийн* устройств*`
	documentTerms = `log logs logbook temperaturlogg temperaturdaten readout printout report* export* download* document summary statistics history chart graph list trace trend results overview info* *protokoll* *bericht*
		*überwachung* *aufzeichnung* *verlauf* *registratie* rapport* relevé* enregistrement* suivi informe registro* control *报告* *记录* отч* журнал`
	opaqueTerms = `lat latitude lon lng long longitude gps heading firmware version hash checksum crc weekday elapsed duration uptime`
	levelTerms  = healthyTerms + ` open opened close closed shut ajar on off full idle standby charging
		excellent strong fair medium moderate weak poor very dark bright offen auf zu geöffnet geschlossen ouverte fermée abierta cerrada`
	settingTerms        = `set setpoint* target soll* consign* limit* threshold *grenz* interval*`
	sensedQuantityTerms = humidityTerms + " " + intermittentTerms + ` co ppm oxygen ethylene volt* vbat* *spannung* tension power pressure *druck* pression presión`
	calibrationTerms    = `cal calib calibration calibrazione calibración kalibrier* kalibrer* kalibra* étalonnage`
	factorTerms         = `gain slope factor *faktor* facteur fattore multipl* divisor teiler scale scaling skalierung`
	adjustmentTerms     = factorTerms + ` *offset* bias intercept corr correction* correcci* correzion* correctie *korrek* *korrig* *abgleich* adj adjust adjusted adjustment* ajust* поправк*
		trim drift shifted compensat* décalage`
	// phaseTerms have no subject of their own, and qualify one: "defrost cycle".
	phaseTerms = `in on at of is no not off out active inactive open cycle mode phase progress running start started stop stopped end ended
		enabled disabled triggered outage restored`
	excursionTerms = rangeTerms + " " + limitTerms + " " + equipmentTerms + ` out of outside non active open opened off offen geöffnet ouverte abierta
		loading unloading unloaded delivered arrived`
	goodsTerms = `milk cheese butter yogurt yoghurt egg eggs cream salad* vegetable* berries banana* apple* avocado* grapes mango* melon* tomato* potato* citrus rice grain flower* tulip* plant* beef pork poultry chicken lamb
		salmon cod tuna shrimp* oyster* fish meat fruit seafood dairy wine beer juice chocolate plasma serum reagent* specimen*`
	stageTerms    = nameTerms + " at in on to for out transit sea board road customs yard hub depot storage load* unload* discharg* arriv* depart* deliver* receiv* transfer*"
	motionTerms   = `moving driving sailing underway`
	waitTerms     = `delay* waiting awaiting`
	standardTerms = `iso iec en din astm nist ukas dakks dakk dkd cofrac nata enac accredia swedac ilac nvlap ptb npl usda`
	doubtTerms    = `simul* estimat* interpol* substitut* stale stuck suspect wrong ignor* disregard* discard* exclude excluded void dummy uncalibr* uncorrect* corrupt*`
)

// These vocabularies list what is known not to change the answer. A missing term causes a rejection.
var (
	// validStatusWords describe a reading that counts, and validDeviceWords the device that took it.
	validStatusWords = newVocabulary(validTerms, limitTerms, "none idle auto mark marked in i o k restart restarted finished complete completed continuous transit loaded loading unloaded unloading delivered arrived departed")
	validDeviceWords = newVocabulary(validTerms, probeTerms, loggerTerms, "reading data restart restarted")
	// equipmentStateWords describe a valid reading only together with one of equipmentWords: "door open", but not "open".
	equipmentWords      = newVocabulary(equipmentTerms)
	equipmentStateWords = newVocabulary(validTerms, limitTerms, equipmentTerms, phaseTerms, `left open opened close closed on off full cycle offen auf zu geöffnet
		geschlossen ouverte fermée abierta cerrada`)
	// eventWords name ordinary events of a shipment.
	eventWords = newVocabulary(validTerms, alarmTerms, equipmentTerms, `load* unload* check* inspect* customs arriv* depart* deliver* receiv* ship*
		transit transfer* gate port terminal yard vessel truck pallet* cargo goods stock* restock* clean* handover shift trip mark* button settings
		routine periodic scheduled timer interval heartbeat manual motion geofence ditto same page continued summary statistics kontroll* geprüft beladen entladen contrôl* chargement revisado carga`)

	// quantityWords name a column that holds neither a cargo's temperature nor a fact about its measurement.
	quantityWords = newVocabulary(equipmentTerms, sensedQuantityTerms, settingTerms, personTerms, opaqueTerms, `dew* taupunkt rosée vent* odometer engine fuel quantity qty weight energy antenna spreading
		rssi snr signal batt* bater* akku* pile *电池* *电压* hpa kpa mbar mkt`)
	// sensedQuantityWords have a sensor of their own, constantWords are set and not measured, and opaqueWords have values in any form.
	sensedQuantityWords = newVocabulary(sensedQuantityTerms)
	constantWords       = newVocabulary(settingTerms, "firmware version")
	opaqueWords         = newVocabulary(opaqueTerms)
	// qualifierWords leave the subject of a quantity's name unchanged.
	qualifierWords = newVocabulary(statisticTerms, loggerTerms, identifierTerms, directionTerms, `rel relativ* abs absolut* atm* baro* point punto de du strength intensity
		quality value reading remaining life charge input alarm percentage health duty frequency consumption factor gain exposure
		concentration content lvl soc bars sea raw deg knots m km ft inside outside indoor outdoor in out int ext setting position satellites ch x y z o v mv pa kph mph kmh`)
	// propertyWords name a quantity that is no object, so that no probe is beside it.
	propertyWords     = newVocabulary(sensedQuantityTerms, "rssi snr signal quantity qty weight energy spreading")
	humidityWords     = newVocabulary(humidityTerms)
	intermittentWords = newVocabulary(intermittentTerms)
	personWords       = newVocabulary(personTerms)
	approvalWords     = newVocabulary("checked signed approved reviewed verified entered")
	machineWords      = newVocabulary(mountingTerms, "power mains")
	// interfaceWords name what a logger is connected to for a download, as in "Coupler detached".
	interfaceWords = newVocabulary("coupler host usb dock cradle")
	// detachmentWords are the faultWords that are ordinary states of such an interface.
	detachmentWords = newVocabulary("detached disconnect* unplug* offline")
	// stageWords tell where a shipment is, and not whether its logger runs.
	stageWords = newVocabulary(stageTerms)
	// journeyStageWords add what happens to a shipment there, and motionWords say that it moves.
	journeyStageWords = newVocabulary(stageTerms, motionTerms, waitTerms, `inspect* clearance handover held pickup picked up cross transship* tranship*
		berthed parked stationary gated stuffing devanning tarmac landed dwell en`)
	motionWords   = newVocabulary(motionTerms)
	waitWords     = newVocabulary(waitTerms)
	handlingWords = newVocabulary("pickup customs clearance inspect* loading unloading delivery")
	// amountWords explain a number in the column of a door or a machine.
	amountWords = newVocabulary(`count* open* cycle* event* time s sec* min mins minutes h hours runtime status state mode level stage angle
		output demand capacity load percent pct current rpm`)
	// levelWords describe a machine or a signal.
	levelWords = newVocabulary(levelTerms, directionTerms)
	// stateWords are values of another quantity, and no names of sensors.
	stateWords = newVocabulary(levelTerms, validTerms, phaseTerms, equipmentTerms, intermittentTerms, `rest sleep awake hold eco boost chill freeze forward reverse high low hi lo hoch niedrig haut haute bas basse alta alto baja bajo minor major speed slow fast progress done
		ouvert fermé abierto cerrado aperta aperto chiusa chiuso aberta fechada dicht gesloten åpen åben lukket öppen stängd sealed locked unlocked door
		ein aus an uit aan voll leer marche arrêt running run stopped active inactive auto cool cooling heat heating defrost* present absent outage restored
		mains battery backup external shore genset grid diesel electric ac dc usb connected disconnected charged discharging empty critical alarm warning
		light day night moving parked stationary still detected none`)
	// These describe a valid reading in a column of faults, of a sensor's alarms, of validity, and of a probe's status.
	noFaultWords       = newVocabulary(noFaultTerms)
	noSensorAlarmWords = newVocabulary(noFaultTerms, directionTerms)
	confirmationWords  = newVocabulary(healthyTerms, workingTerms, "high excellent")
	workingProbeWords  = newVocabulary(healthyTerms, workingTerms, directionTerms, probeTerms, "within range full medium")
	startWords         = newVocabulary(workingTerms, loggerTerms, "start started gestartet")
	healthyWords       = newVocabulary(healthyTerms)
	directionWords     = newVocabulary(directionTerms, "min max")
	limitWords         = newVocabulary(limitTerms)
	// A verdict on the limits, such as "out of range", has one of rangeWords, and only rangeVerdictWords.
	rangeWords        = newVocabulary(rangeTerms)
	rangeVerdictWords = newVocabulary(rangeTerms, limitTerms, "in out of outside inside non not")
	// excursionWords name a cause or an effect of a true excursion.
	excursionWords = newVocabulary(excursionTerms)
	// excursionPhraseWords do so too, unless all are phaseWords.
	excursionPhraseWords = newVocabulary(excursionTerms, phaseTerms, "min max left")
	phaseWords           = newVocabulary(phaseTerms)
	// absenceWords only say that a row has no reading.
	absenceWords = newVocabulary("no not missing missed skipped available unavailable recorded data reading value sample")
	// A column whose name has one of keyWords, and only rowKeyWords, identifies the row.
	keyWords    = newVocabulary(keyTerms)
	rowKeyWords = newVocabulary(keyTerms, `event message msg packet frame uplink transaction request telemetry log report observation
		row record entry sample reading measurement note ereignis`)
	rowNumberWords = newVocabulary("index idx row record* rec sample* seq* line count counter cnt entry point scan lfd")
	remarkWords    = newVocabulary(remarkTerms)
	alarmWords     = newVocabulary("*alarm* alert* allarm* excursion*")

	// A summary row's label has one of statisticWords, and only summaryWords.
	statisticWords = newVocabulary(statisticTerms, "longest")
	summaryWords   = newVocabulary(statisticTerms, `temp* value values reading wert valeur valor c f k deg celsius fahrenheit number no nr of der de la
		data log logging sample sampling dev deviation upper lower obere* untere* alarm humidity rh overall daily recorded s sec seconds minutes h hours
		at on in to for the and was exceeded detected time date timestamp reached occurred measured observed spent cumulative longest excursion
		degree above below over under out outside within range zone l d m am um zeit über unter le à el a`)
	extremumWords = newVocabulary("min max minim* maxim* massim* mínim* máxim* maks* highest lowest peak höchst* tiefst*")
	// settingWords label a setting, of which a logger may have several.
	settingWords = newVocabulary("*alarm* alert* limit* threshold* *grenz* zone level set setpoint* calibr* kalibr* version h l")
	// otherSubjectWords explain a number beside a time, and delayWords a time without a date.
	otherSubjectWords = newVocabulary(humidityTerms, "dew* batt* volt* set setpoint* setting* configur* calibr* kalibr* version firmware accuracy resolution store storage interval*")
	delayWords        = newVocabulary("time delay duration total for interval* *dauer*")
	// A row that repeats the first or last reading has one of endpointWords, one of readingWords, and only endpointLabelWords.
	endpointWords      = newVocabulary("first last initial final latest")
	endpointLabelWords = newVocabulary("first last initial final latest temp* reading value measurement recorded at on c f k")
	// verdictWords form the logger's own verdict on the limits, which is no fault.
	verdictWords = newVocabulary("result verdict overall trip alarm pass fail failed")
	// periodWords explain a time in a row that is not a reading.
	periodWords = newVocabulary(periodTerms)
	// durationWords explain a word for time that is not about the clock.
	durationWords = newVocabulary("above below over under über unter range out within outside total elapsed interval* delay alarm* step recording logging response run transit *intervall* *dauer*")
	// nameWords label a value that names something, and so may be any text. freeTextWords label a sentence.
	nameWords     = newVocabulary(nameTerms)
	freeTextWords = newVocabulary(remarkTerms, "descr* beschreibung warning* warnung attention caution notice important")
	documentWords = newVocabulary(documentTerms)
	// consignmentWords label a party, a location or the goods, whose name cannot be a state of the logger.
	consignmentWords = newVocabulary(consignmentTerms)
	// channelWords name the logger's connection to a probe.
	channelWords   = newVocabulary("channel* ch kanal canal input")
	connectorWords = newVocabulary("port terminal")
	// unusedWords say that a channel records nothing.
	unusedWords = newVocabulary("off none disabled inactive unused not in use used")
	// noProbeWords say, with a negation, that a channel has no probe.
	noProbeWords = newVocabulary(`no not none kein nicht probe sensor fühler connected installed fitted configured assigned active present used in use
		belegt angeschlossen aktiv verwendet`)
	switchStateWords = newVocabulary("door switch contact normally open closed on off")
	// metadataWords name the subject of a title or a metadata row.
	metadataWords = newVocabulary(probeTerms, loggerTerms, statisticTerms, periodTerms, equipmentTerms, nameTerms, documentTerms, `*temp* data* *daten*
		données datos dati descr* beschreibung comment* kommentar* note* remark* bemerkung* to load cold kühl* kjøle* monitor*
		*alarm* alert* status state result mode sampl* rate frequency range delay memory confidential record* mess*
		copyright www http* thank* test run demo example eof *温度* температур*`)
	// descriptiveWords say which probe, logger or readings a text is about, or that they work.
	descriptiveWords = newVocabulary(validTerms, `sensor sensors probe probes thermocouple thermistor thermometer fühler fuehler føler givare capteur sonde sonda
		temp temps temperature temperatures temperatur temperaturen temperatura* température températures temperatuu* data reading readings
		value values wert werte messwerte messdaten daten données datos dati measurement measurements measured taken collected stored shown raw follow*
		clock time times unit units degree degrees celsius fahrenheit kelvin utc daily weekly hourly monthly yearly annual* final use every
		january february march april may june july august september october november december
		internal external intern extern interne externe interno externo int ext built integrated digital analog wireless wired usb ntc ptc pt rtd stainless steel
		air ambient core supply return glycol buffer* bottle vial front rear top bottom left right back fore aft north south east west wall ceiling inlet outlet pulp needle penetration platinum middle center centre side inside main placed installed
		shelf store storage cooler chiller cabinet chamber walk kitchen lab laboratory clinic hospital ward system vaccine* pharma* food blood meat fish dairy
		chilled frozen freeze fresh humidity chain calibrated factory traceable accredited nist certified verified accepted released integrity qa enabled yes manual full keep compliant closed tabular rounded decimal one two current actual latest average
		automatic* continuous periodic real electronic portable remote smart mini single multi dual bluetooth wifi cloud portal transport delivery
		distribution dispatch logistics medical medicine* drug* insulin fruit produce seafood gel pack* during since until per by via this these
		detail* setting* specification* all the an of and for with is are in alle der die das und für von de du des la le el del di`)
	// probeDescriptionWords add to descriptiveWords what a probe is made of, where it is, and how it was calibrated.
	probeDescriptionWords = newVocabulary(goodsTerms, standardTerms, `wire cable shielded sheathed insulated mineral waterproof encapsulated filled mounted inserted taped
		board upper lower at on near counter hall display bakery deli pharmacy incoming receiving shipping packing loading reach
		chest blast upright undercounter benchtop evaporator jan feb mar apr jun jul aug sept oct nov dec
		according point points due expires performed completed done issued renewed tested cert comparison
		sensirion vaisala testo rotronic honeywell dallas maxim bosch omega`)
	dueWords = newVocabulary("due expires")
	// cargoSpaceWords name the goods, or what holds them.
	cargoSpaceWords = newVocabulary("produ* cargo goods packaging pallet* carton* box* package parcel rack tray tier level row bin tank compartment fridge freezer refrigerat*")
	// goodsWords name a cargo, and goodsPhraseWords also its attributes, of which some would be faults of a probe.
	goodsWords       = newVocabulary(goodsTerms)
	goodsPhraseWords = newVocabulary(goodsTerms, "cut wet broken smoked dried salted cooked sliced fresh frozen chilled")
	standardWords    = newVocabulary(standardTerms)
	// calibrationSourceWords label who made a calibration, or how.
	calibrationSourceWords = newVocabulary("lab laboratory provider method procedure standard")
	companyWords           = newVocabulary("ltd inc llc corp gmbh ag")
	// numericSubjectWords and thresholdWords explain a signed or fractional number, and otherUnitWords the number before them.
	numericSubjectWords = newVocabulary(sensedQuantityTerms, settingTerms, `o setting* thermostat nominal request* booked regime deadband fuel tare gross net mileage odometer dew* taupunkt batt* bater* akku* pile signal rssi snr lat latitude lon lng longitude gps
		coord* position location version* ver v rev* firmware fw software hardware app model* generat* export* creat* by accuracy precision tolerance
		uncertainty error genauigkeit auflösung précision precisión resolu* résolution store storage keep required operating carriage transport applied elevation length phone tel fax интервал* *间隔* weight gewicht volume size rate frequency delay
		interval* *intervall* memory energy price cost range *bereich*`)
	thresholdWords = newVocabulary(alarmTerms, rangeTerms, "*alarm* hysteres* seuil* límite* limiet* soglia umbral* *grens* *gräns* ideal between tmin tmax usl lsl *上限* *下限* h l ah al zone level")
	otherUnitWords = newVocabulary("ms s sec* sek* min mins minut* h hr hrs hour* std d day* month* year* v mv ma mah kg g t lb lbs m km cm mm l ml cbm kb mb db dbm hz hpa bar psi kj kw kwh amps eur usd gbp chf nok sek dkk")
	degreeWords    = newVocabulary("deg* grad grados gradi graden grader graus")
	// A label of only calibrationLabelWords is that of an adjustment. With one of calibrationRecordWords, it describes the procedure.
	calibrationWords       = newVocabulary(calibrationTerms)
	calibrationLabelWords  = newVocabulary(calibrationTerms, probeTerms, "temp* value constant result error wert user field ch channel c f k")
	calibrationRecordWords = newVocabulary("point* *punkt* at reference standard last next due temp*")
	noAdjustmentWords      = newVocabulary("none no off disabled keine aucun aucune")
)

// These vocabularies list subjects that can change the answer. They prevail over those above.
var (
	faultWords = newVocabulary(`*fault* err *error* erreur* *fail* invalid* bad broken defect* defekt* défaut* *fehler* *feil* fejl* fel fout* störung*
		ungültig* panne fallo falla guasto disconnect* unplug* detached offline malfunction* unreliable circuit burnout kurzschluss *bruch* ошибк* *故障*`)
	// failureWords report a fault even within a name, unlike the "Bad" of "Bad Homburg".
	failureWords = newVocabulary("error errors fail fails failed failure fault faulty invalid defective malfunction* disconnect* unplug* unreliable open short fehler störung erreur")
	// conditionWords report a fault only where a probe, a channel or a calibration is their subject.
	conditionWords = newVocabulary(doubtTerms, "open short break breakage dead missing absent lost loose cut wet off none never expired overdue another previous demo overflow underflow overrange underrange noisy unstable erratic loss timeout nok nio oot")
	// clauseWords occur in a statement, and not in a name.
	clauseWords   = newVocabulary("in into out outside on since until after too is are was were has had needs reads shows seit außer ist hors depuis")
	negationWords = newVocabulary("no none without false kein keine aucun aucune sans sin geen ingen")
	// measurementWords mark text about how a reading was taken.
	measurementWords = newVocabulary(probeTerms, loggerTerms, doubtTerms, adjustmentTerms, `reading* value* messwert* calibr* kalibr* exclu* test* not nicht sync* wire* wiring cable`)
	recordingWords   = newVocabulary(loggerTerms, "*temp* data *daten* données datos dati reading* value* messwert* measurement* messung* mesure* medición mediciones misur* meting* *温度* температур* clock uhr horloge reloj")
	doubtWords       = newVocabulary(doubtTerms)
	adjustmentWords  = newVocabulary(adjustmentTerms)
	factorWords      = newVocabulary(factorTerms)
	// polysemousWords name an adjustment only beside a word for the measurement, or if the label has only adjustmentLabelWords or
	// descriptiveWords. With one of adjustedSubjectWords, no term adjusts the readings.
	polysemousWords      = newVocabulary("gain slope factor scale trim drift")
	adjustmentLabelWords = newVocabulary(adjustmentTerms, statisticTerms, "user field zero span conversion linear adc ch channel input c f k")
	adjustedSubjectWords = newVocabulary(sensedQuantityTerms, "setpoint* target soll* price cost weight")
	// possibleAdjustmentWords may name an adjustment unless the label also has one of unadjustedSubjectWords.
	possibleAdjustmentWords = newVocabulary(`gain slope factor scale trim drift deviation abweichung afwijking avvik* écart add subtract divide* divisor* diviseur* deler
		justier* juster* correctie* kompens*`)
	unadjustedSubjectWords = newVocabulary(sensedQuantityTerms, goodsTerms, `setpoint* target soll* price cost weight antenna signal spreading stacking form load crest duty
		emission map std standard mean ticket`)
	// A label of one of deviationWords and otherwise only deviationSummaryWords gives a bound, a count or a reference.
	deviationWords        = newVocabulary("deviation abweichung afwijking avvik écart")
	deviationSummaryWords = newVocabulary("max maximum maximale maks limit threshold allowed permitted count antall anzahl aantal no nr id type")
	// temperatureSubjectWords add to the known words what else can have a temperature.
	temperatureSubjectWords = newVocabulary(goodsTerms, "carrying outside outdoor pre precool* initial recommended declared stuffing evaporator condenser coil suction")
	// appliedPhraseWords add to the known words those of a label such as "Offset already applied to readings".
	appliedPhraseWords = newVocabulary(adjustmentTerms, calibrationTerms, "applied already was were has have been ch zero span")
	// A state with one of loggerPartWords and one of cessationWords, such as "No battery", is that of a logger that does not measure.
	loggerPartWords = newVocabulary("temp temperature battery batt bat batterie alarm alarms")
	cessationWords  = newVocabulary("no not off out open inactive stop stopped end ended disabled outage")
	// differenceWords name the distance between two temperatures or two clocks.
	differenceWords = newVocabulary("delta diff* deviation shift skew error ahead behind slow fast")
	// softwareWords occur in the name of a program.
	softwareWords = newVocabulary("software explorer manager analy* view* desktop studio suite pro")
	// englishWords show that a text is in a language whose terms for a unit and a zone are known.
	englishWords = newVocabulary("all the not only with when and this from")
	// conventionWords name an option whose state selects a unit or a zone.
	conventionWords = newVocabulary("metric* local* daylight summer* sommer* winter*")
	unitWords       = newVocabulary(`scale skala échelle escala *einheit* unité* unidad* unità eenheid enhet enhed yksikkö jednostk* jednotk* mértékegység birim* grad grader graden
		grados gradi graus degrés customary rankine réaumur единиц* градус* *单位* *単位* *단위*`)
	zoneWords = newVocabulary(`clock dst *zeitzone* *tijdzone* *tidszon* *tidssone* timezone uhr horloge reloj klok* fuso fuseau huso horari* horári*
		orari* strefa aikavy* *sommertid* zomertijd пояс *时区* *タイムゾーン* *시간대*`)

	// unmeasuredWords rule out a column as the measured temperature.
	unmeasuredWords = newVocabulary(doubtTerms, `change rate error set* target* alarm* limit* threshold* status* dew* soll* consign* *grenz* taupunkt rosée delta diff* deviation offset
		temps tempo template`)
	// locationWords can tell where a probe is, and mountingWords can beside a word for one.
	locationWords    = newVocabulary(locationTerms)
	mountingWords    = newVocabulary(mountingTerms, "long by")
	prepositionWords = newVocabulary("at near beside behind next")
	probeWords       = newVocabulary(probeTerms)
	instrumentWords  = newVocabulary("controller display gauge meter gun handheld infrared needle pulp")
	sensorWords      = newVocabulary(probeTerms, loggerTerms, "signal crc checksum")
	readingWords     = newVocabulary("temp* t data reading* value* measurement*")
	identifierWords  = newVocabulary(identifierTerms, "name serial sn")
	qualityWords     = newVocabulary("quality qualität health")
	positionWords    = newVocabulary(limitTerms, "door lid fan compressor tür porte puerta")
	// seriesWords name a column whose value is the same for all readings of one series.
	seriesWords = newVocabulary(probeTerms, loggerTerms, `channel* ch kanal canal *container* conten* reefer* trailer* truck* vehicle* asset* unit
		fridge freezer tracker node mac imei zone timezone tz offset dst`)
	sensorNameWords = newVocabulary(probeTerms, "logger device channel ch kanal canal container reefer zone id no nr number")
	serialWords     = newVocabulary("serial* serie* série sn n")
	statusWords     = newVocabulary("*status* state quality qc flag* condition health zustand qualität état statut estado stato tilstand")
	journeyWords    = newVocabulary("trip shipment voyage delivery transport transit arrival departure")
	validityWords   = newVocabulary("valid* gültig* ok connected online")
)

// reportsFault reports whether words name a fault, other than in a phrase such as "no errors" or "errors: none".
func reportsFault(words []string) bool {
	isMachineCircuit := slices.Contains(words, "circuit") && hasWordPrefix(getCell(words, slices.Index(words, "circuit")-1), "cool", "refrig", "heat") && !conditionWords.matchAny(words) && !measurementWords.matchAny(words)
	words = slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == "default" || (isMachineCircuit && word == "circuit") })
	isNegated := slices.Contains(words, "not") || slices.Contains(words, "nicht")
	isWithdrawn := (isNegated && operationWords.matchAny(words)) || (!isNegated && withdrawalWords.matchAny(words))
	return (faultWords.matchAny(words) && !deniesFault(words)) || (isWithdrawn && (probeWords.matchAny(words) || readingWords.matchAny(words)))
}

// reportsCessation reports whether words say that a part of the logger, and no machine, has stopped.
func reportsCessation(words []string) bool {
	return loggerPartWords.matchAny(words) && cessationWords.matchAny(words) && !machineWords.matchAny(words) && !isRangeVerdict(words)
}

func isRangeVerdict(words []string) bool {
	return rangeWords.matchAny(words) && rangeVerdictWords.matchAll(words)
}

func deniesFault(words []string) bool {
	const maxWordCount = 3
	return len(words) <= maxWordCount && negationWords.matchAny(words) && denialWords.matchAll(words) &&
		(faultWords.matchAny(words) || alarmWords.matchAny(words))
}

// Beside a word for a probe or a reading, withdrawalWords report a fault, and so do negated operationWords.
var (
	withdrawalWords = newVocabulary("removed lost simulated")
	operationWords  = newVocabulary("ok valid ready online connected active working responding found present use usable calibrated attached inserted plugged verbunden angeschlossen")
)

var denialWords = newVocabulary(probeTerms, `no none without false kein keine aucun aucune sans sin geen ingen detected
	error* fault faults failure* fehler erreur* défaut* fout* feil alarm* alert* excursion*`)
