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
		czujnik* датчик* *传感器* *探头*`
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
)

// These vocabularies list what is known not to change the answer. A missing term causes a rejection.
var (
	// validStatusWords describe a reading that counts, and validDeviceWords the device that took it.
	validStatusWords = newVocabulary(validTerms, limitTerms, "none idle auto mark marked in i o k restart restarted transit loaded loading unloaded unloading delivered arrived departed")
	validDeviceWords = newVocabulary(validTerms, probeTerms, loggerTerms, "reading data restart restarted")
	// equipmentStateWords describe a valid reading only together with one of equipmentWords: "door open", but not "open".
	equipmentWords      = newVocabulary(equipmentTerms)
	equipmentStateWords = newVocabulary(validTerms, limitTerms, equipmentTerms, `open opened close closed on off full cycle offen auf zu geöffnet
		geschlossen ouverte fermée abierta cerrada`)
	// eventWords name ordinary events of a shipment.
	eventWords = newVocabulary(validTerms, alarmTerms, equipmentTerms, `load* unload* check* inspect* customs arriv* depart* deliver* receiv* ship*
		transit transfer* gate port terminal yard vessel truck pallet* cargo goods stock* restock* clean* handover shift trip mark* button settings
		routine ditto same page continued summary statistics kontroll* geprüft beladen entladen contrôl* chargement revisado carga`)

	// quantityWords name a column that holds neither a cargo's temperature nor a fact about its measurement.
	quantityWords = newVocabulary(equipmentTerms, humidityTerms, intermittentTerms, personTerms, `set setpoint* target soll* consign* limit* threshold
		*grenz* dew* taupunkt rosée co ppm oxygen ethylene vent* lat latitude lon lng long longitude gps odometer fuel rssi snr signal interval*
		volt* vbat* *spannung* tension batt* bater* akku* pile *电池* *电压* pressure *druck* pression presión hpa kpa mbar
		firmware version hash checksum crc weekday`)
	humidityWords     = newVocabulary(humidityTerms)
	intermittentWords = newVocabulary(intermittentTerms)
	personWords       = newVocabulary(personTerms)
	machineWords      = newVocabulary(mountingTerms, "power mains")
	// interfaceWords name what a logger is connected to for a download, as in "Coupler detached".
	interfaceWords = newVocabulary("coupler host usb dock cradle")
	// amountWords explain a number in the column of a door or a machine.
	amountWords = newVocabulary(`count* open* cycle* event* time s sec* min mins minutes h hours runtime status state mode level stage angle
		output demand capacity load percent pct current rpm`)
	// levelWords describe a machine or a signal.
	levelWords = newVocabulary(healthyTerms, directionTerms, `open opened close closed shut ajar on off full idle standby charging
		excellent strong fair medium moderate weak poor very dark bright offen auf zu geöffnet geschlossen ouverte fermée abierta cerrada`)
	// These describe a valid reading in a column of faults, of a sensor's alarms, of validity, and of a probe's status.
	noFaultWords       = newVocabulary(noFaultTerms)
	noSensorAlarmWords = newVocabulary(noFaultTerms, directionTerms)
	confirmationWords  = newVocabulary(healthyTerms, workingTerms, "high excellent")
	workingProbeWords  = newVocabulary(healthyTerms, workingTerms, directionTerms, probeTerms, "within range full medium")
	healthyWords       = newVocabulary(healthyTerms)
	directionWords     = newVocabulary(directionTerms, "min max")
	limitWords         = newVocabulary(limitTerms)
	// A verdict on the limits, such as "out of range", has one of rangeWords, and only rangeVerdictWords.
	rangeWords        = newVocabulary(rangeTerms)
	rangeVerdictWords = newVocabulary(rangeTerms, limitTerms, "in out of outside inside non")
	// excursionWords name a cause or an effect of a true excursion.
	excursionWords = newVocabulary(rangeTerms, limitTerms, equipmentTerms, "out of outside non active open opened off offen geöffnet ouverte abierta loading unloading")
	// absenceWords only say that a row has no reading.
	absenceWords = newVocabulary("no not missing missed skipped available unavailable recorded data reading value sample")
	// A column whose name has one of keyWords, and only rowKeyWords, identifies the row.
	keyWords    = newVocabulary(keyTerms)
	rowKeyWords = newVocabulary(keyTerms, `event message msg packet frame uplink transaction request telemetry log report observation
		row record entry sample reading measurement note ereignis`)
	rowNumberWords = newVocabulary("index idx row record* rec sample* seq* line count counter cnt entry point scan lfd")
	remarkWords    = newVocabulary(`remark* note* comment* annotation* event* message* detail* info diagnostics action* mark marker marks
		bemerkung* anmerkung* kommentar* notiz* ereignis* hinweis* remarque* événement* observa* comentario* nota notas opmerking* merknad* *备注*`)
	alarmWords = newVocabulary("*alarm* alert* allarm* excursion*")

	// A summary row's label has one of statisticWords, and only summaryWords.
	statisticWords = newVocabulary(statisticTerms, "longest")
	summaryWords   = newVocabulary(statisticTerms, `temp* value values reading wert valeur valor c f k deg celsius fahrenheit number no nr of der de la
		data log logging sample sampling dev deviation upper lower obere* untere* alarm humidity rh overall daily recorded s sec seconds minutes h hours
		at on in to for the and was exceeded detected time date timestamp reached occurred measured observed spent cumulative longest excursion
		above below over under out outside within range zone l d m am um zeit über unter le à el a`)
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
	// metadataWords name the subject of a title or a metadata row.
	metadataWords = newVocabulary(probeTerms, loggerTerms, statisticTerms, periodTerms, equipmentTerms, `*temp* log logs data* *daten* données datos dati
		*name* *nummer* *navn* naam nom nome num* núm* id no nr sn n model* modèle typ* tipo make brand manufactur* hersteller fabrica* vendor supplier software
		hardware fw app file* datei* format sep toa title titel plot sheet table document descr* beschreibung comment* kommentar* note* remark* bemerkung* info*
		*container* conten* reefer trailer truck vehicle fahrzeug vessel ship* schiff voyage trip route booking order auftrag* reference ref
		consign* sendung* tracking carrier haulier forwarder driver fahrer customer client* kunde company firma société empresa organi* owner operator
		opérateur operador user* benutzer bediener author contact email phone address sender receiver recipient origin destination to ziel
		site location standort ort lieu ubicación locatie sted room raum warehouse lager* facility department station terminal port asset equipment
		produ* cargo goods ware commodity load batch lot charge pallet seal quantity weight fridge freezer refrigerat* cold kühl* kjøle* monitor*
		*alarm* alert* status state result mode sampl* rate frequency range delay memory channel* kanal certificate project
		approved reviewed checked prepared signature confidential summary statistics history record* *protokoll* *bericht* mess* rapport* relevé*
		informe registro* série* serie* language mac imei copyright www http* thank* test run demo example eof
		 *温度* *型号* *序列号* *设备* *报告* температур* модель серийн* устройств* отч*`)
)

// These vocabularies list subjects that can change the answer. They prevail over those above.
var (
	faultWords = newVocabulary(`*fault* err *error* erreur* *fail* invalid* bad broken defect* defekt* défaut* *fehler* *feil* fejl* fel fout* störung*
		ungültig* panne fallo falla guasto disconnect* unplug* detached offline malfunction* unreliable circuit *bruch* ошибк* *故障*`)
	negationWords = newVocabulary("no none without false kein keine aucun aucune sans sin geen ingen")
	// measurementWords mark text about how a reading was taken.
	measurementWords = newVocabulary(probeTerms, loggerTerms, `reading* value* messwert* calibr* kalibr* test* simul* estimat* interpol* substitut* stale
		stuck suspect wrong ignor* disregard* discard* exclu* void dummy not nicht adjust* sync* wire* wiring cable`)
	unitWords = newVocabulary(`scale skala échelle escala *einheit* unité* unidad* unità eenheid enhet enhed yksikkö jednostk* birim* grad grader graden
		grados gradi graus degrés customary rankine réaumur единиц* градус* *单位* *単位* *단위*`)
	zoneWords = newVocabulary(`clock dst *zeitzone* *tijdzone* *tidszon* *tidssone* timezone uhr horloge reloj klok* fuso fuseau huso horari* horári*
		orari* strefa aikavy* *sommertid* zomertijd пояс *时区* *タイムゾーン* *시간대*`)

	// unmeasuredWords rule out a column as the measured temperature.
	unmeasuredWords = newVocabulary(`set* target* alarm* limit* threshold* status* dew* soll* consign* *grenz* taupunkt rosée delta diff* deviation offset
		temps tempo template`)
	// locationWords can tell where a probe is, and mountingWords can beside a word for one.
	locationWords   = newVocabulary(locationTerms)
	mountingWords   = newVocabulary(mountingTerms, "long by")
	sideWords       = newVocabulary("side near end")
	probeWords      = newVocabulary(probeTerms)
	sensorWords     = newVocabulary(probeTerms, loggerTerms, "signal crc checksum")
	readingWords    = newVocabulary("temp* t data reading* value* measurement*")
	identifierWords = newVocabulary(identifierTerms, "name serial sn")
	qualityWords    = newVocabulary("quality qualität health")
	positionWords   = newVocabulary(limitTerms, "door lid fan compressor tür porte puerta")
	// seriesWords name a column whose value is the same for all readings of one series.
	seriesWords = newVocabulary(probeTerms, loggerTerms, `channel* ch kanal canal *container* conten* reefer* trailer* truck* vehicle* asset* unit
		fridge freezer tracker node mac imei zone timezone tz offset dst`)
	sensorNameWords = newVocabulary(probeTerms, "logger device channel ch kanal canal container reefer zone id no nr number")
	serialWords     = newVocabulary("serial* serie* série sn n")
	statusWords     = newVocabulary("*status* state quality qc flag* condition health zustand qualität état statut estado stato tilstand")
	validityWords   = newVocabulary("valid* gültig* ok connected online")
)

// reportsFault reports whether words name a fault, other than in a phrase such as "no errors" or "errors: none".
func reportsFault(words []string) bool {
	words = slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == "default" })
	isNegated := slices.Contains(words, "not") || slices.Contains(words, "nicht")
	isWithdrawn := (isNegated && operationWords.matchAny(words)) || (!isNegated && withdrawalWords.matchAny(words))
	return (faultWords.matchAny(words) && !deniesFault(words)) || (isWithdrawn && (probeWords.matchAny(words) || readingWords.matchAny(words)))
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
	operationWords  = newVocabulary("ok valid ready online connected active working responding found present attached inserted plugged verbunden angeschlossen")
)

var denialWords = newVocabulary(probeTerms, `no none without false kein keine aucun aucune sans sin geen ingen detected
	error* fault faults failure* fehler erreur* défaut* fout* feil alarm* alert* excursion*`)
