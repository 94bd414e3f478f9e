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
	validTerms  = `ok okay good normal valid pass passed fine nominal healthy online connected active running logging logged recording
		start started stop stopped end gut gültig ordnung gestartet gestoppt verbunden bon valide normale bueno correcto válido valido goed normaal`
	limitTerms = `high low hi lo alarm alarms alert warning above below within limit limits range excursion temp temperature too warm cold
		hoch niedrig alarme alarma allarme haut haute bas basse alta alto baja bajo`
	equipmentTerms = `door* lid battery batt bat defrost* cool cooling heating compressor fan power mains tür tuer porte puerta porta deur dør abtau* batterie`
	statisticTerms = `min max minimum maximum minimal* maximal* minimo massim* mínim* máxim* maks* avg ave average mean median mittel* durchschnitt*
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
	eventWords = newVocabulary(validTerms, limitTerms, equipmentTerms, `load* unload* check* inspect* customs arriv* depart* deliver* receiv* ship*
		transit transfer* gate port terminal yard vessel truck pallet* cargo goods stock* restock* clean* handover shift trip mark* button settings
		routine ditto same page continued summary statistics kontroll* geprüft beladen entladen contrôl* chargement revisado carga`)

	// quantityWords name a column that holds neither a cargo's temperature nor a fact about its measurement.
	quantityWords = newVocabulary(equipmentTerms, `set setpoint* target soll* consign* limit* threshold *grenz* dew* taupunkt rosée hum humid* humed* umid*
		hygro* rh rf hr *feucht* *fukt* *fugt* *vocht* *kosteus* wilgot* влажн* *湿度* moisture lux light licht volt* vbat* *spannung* tension batt* bater*
		akku* pile *电池* *电压* pressure *druck* pression presión hpa kpa mbar co ppm oxygen ethylene vent* lat latitude lon lng long longitude gps
		altitude speed heading odometer distance fuel rssi snr signal shock tilt accel* vibration motion elapsed duration interval* uptime
		firmware version uuid guid hash checksum crc weekday operator user initials signature by`)
	rowNumberWords = newVocabulary("index idx row record* rec sample* seq* line count counter entry point scan lfd")
	remarkWords    = newVocabulary(`remark* note* comment* annotation* event* message* detail* info diagnostics action* mark marker marks
		bemerkung* anmerkung* kommentar* notiz* ereignis* hinweis* remarque* événement* observa* comentario* nota notas opmerking* merknad* *备注*`)
	alarmWords = newVocabulary("*alarm* alert* allarm* excursion*")

	// A summary row's label has one of statisticWords, and only summaryWords.
	statisticWords = newVocabulary(statisticTerms)
	summaryWords   = newVocabulary(statisticTerms, `temp* value values reading wert valeur valor c f k deg celsius fahrenheit number no nr of der de la
		data log logging sample sampling dev deviation upper lower obere* untere* alarm humidity rh overall daily recorded s sec seconds minutes h hours`)
	// verdictWords form the logger's own verdict on the limits, which is no fault.
	verdictWords = newVocabulary("result verdict overall trip alarm pass fail failed")
	// periodWords explain a time in a row that is not a reading.
	periodWords = newVocabulary(periodTerms)
	// durationWords explain a word for time that is not about the clock.
	durationWords = newVocabulary("above below over under range out within outside total elapsed interval* delay alarm* step recording logging response run transit *intervall* *dauer*")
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
	positionWords = newVocabulary(limitTerms, "door lid fan compressor tür porte puerta")
	// seriesWords name a column whose value is the same for all readings of one series.
	seriesWords = newVocabulary(probeTerms, loggerTerms, `channel* ch kanal canal *container* conten* reefer* trailer* truck* vehicle* asset* unit
		fridge freezer node mac imei zone timezone tz offset dst`)
	sensorNameWords = newVocabulary(probeTerms, "logger device channel ch kanal canal container reefer zone id no nr number")
	serialWords     = newVocabulary("serial* serie* série sn n")
	statusWords     = newVocabulary("*status* state quality qc flag* condition health zustand qualität état statut estado stato tilstand")
	validityWords   = newVocabulary("valid* gültig* ok connected online")
)

// reportsFault reports whether words name a fault, other than in a phrase such as "no errors" or "errors: none".
func reportsFault(words []string) bool {
	words = slices.DeleteFunc(slices.Clone(words), func(word string) bool { return word == "default" })
	return faultWords.matchAny(words) && !deniesFault(words)
}

func deniesFault(words []string) bool {
	const maxWordCount = 3
	return len(words) <= maxWordCount && negationWords.matchAny(words) && denialWords.matchAll(words) &&
		(faultWords.matchAny(words) || alarmWords.matchAny(words))
}

var denialWords = newVocabulary(probeTerms, `no none without false kein keine aucun aucune sans sin geen ingen detected
	error* fault faults failure* fehler erreur* défaut* fout* feil alarm* alert* excursion*`)
