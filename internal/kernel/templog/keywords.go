package templog

// kind is a set of the grammar's token classes.
type kind uint64

const (
	kindFiller kind = 1 << iota
	kindTime
	kindZone
	kindTemperature
	kindValue
	kindUnitLabel
	kindQuantity // Something else that a logger measures or is set to.
	kindSummary  // A statistic, a limit, or a verdict on a limit.
	kindLabel    // Describes the document, the shipment or the logger.
	kindDevice
	kindSensor
	kindKey
	kindStatus
	kindAlarm
	kindRemark
	kindPerson
	kindEquipment
	kindEvent
	kindGood
	kindFalse
	kindVerb
	kindAdjustment
	kindFault
	kindReserved
	// These divide the words of kindZone, kindQuantity, kindSummary and kindLabel further.
	kindZoneName
	kindStatistic // Lies within the range of the readings.
	kindCount     // A count or a spread, which is no temperature.
	kindProperty  // Its number describes the logger or the document.
	kindBound     // Tells which limit is meant.
	// A word that is no keyword is a name if it starts with a capital.
	kindName
	kindWord
	// The remaining kinds are no words, and are fillers too.
	kindUnit
	kindOffset
	kindDate
	kindIdentifier
	kindMeasure // A time of day, a range, a telephone number, or a number with a unit that is no temperature's.
	kindInteger
	kindDecimal   // A number with a sign, a fraction or a degree sign.
	kindLetter    // A unit that may be a part of a name, as one without a degree sign may.
	kindJoined    // A letter that punctuation joins to what follows, as in F-12.
	kindBracketed // A unit that brackets enclose by itself.

	kindsUnknown = kindName | kindWord
	kindsNumber  = kindInteger | kindDecimal
	// Words of kindsMeasurement can qualify the readings, so they are never free text.
	kindsMeasurement = kindSensor | kindAdjustment | kindFault | kindReserved
)

// keywords are all words of the grammar. "*" ends a prefix, and a plural "s" is implied.
var keywords = indexKeywords(map[kind]string{
	kindFiller: `of the a an and at in on to for by from per with all alle measure this each every since until de du des la le et y e und der am um og av i del
		air avg average mean rel relative abs absolute level strength pct percent rh v volt mv g lux lx hpa kpa ppm db dbm kg km kmh h m s ms sec current internal external
		actual measured recorded created updated received shown information info smp ts rn yes true enabled applied iso yyyy yy mm dd hh ss jjjj tt aaaa pm degree`,
	kindTime: `time date day weekday timestamp datetime ts stamp epoch unix hour minute elapsed zeit* uhrzeit datum tid tidspunkt tidpunkt dato klokke*
		heure horodatage fecha hora ora tijd* czas godzina`,
	kindZone:     `zone timezone tz local dst daylight cet cest eet bst est edt cst cdt mst pst pdt aest zeitzone sommerzeit tidssone tidszon tijdzone zona fuso fuseau`,
	kindZoneName: `cet cest eet bst est edt cst cdt mst pst pdt aest`,
	kindStatistic: `min max minimum maximum maks mínimo máximo highest lowest average avg mean median mittelwert höchstwert tiefstwert moyenne promedio media
		gjennomsnitt snitt gemiddelde mkt`,
	kindCount: `std stdev total count sum number duration accuracy resolution hysteresis`,
	kindProperty: `page sheet interval rate frequency delay version firmware software hardware model memory duration accuracy resolution hysteresis
		limit threshold grenzwert* grenze seuil`,
	kindBound:       `high low upper lower min max minimum maximum alarm`,
	kindTemperature: `temp temperat* températ* tmp t thermocouple`,
	kindValue:       `value reading measurement wert werte messwert valeur valor verdi`,
	kindUnitLabel:   `unit einheit enhet unité unidad eenheid`,
	kindQuantity: `humid* hum rh feucht* luftfeucht* luftfukt* fukt* luchtvocht* humedad umid* wilgotno* batter* batería batt bat vbat pile akku voltage dpt
		taupunkt vpd pressure light shock tilt signal rssi snr latitude longitude lat lon lng altitude speed co o fuel target set sollwert ambient outside außen*
		limit threshold grenzwert* min max minimum maximum high low alarm mkt elapsed interval`,
	kindSummary: `min max minimum maximum maks mínimo máximo highest lowest high low upper lower above below over under within out average avg mean median mittelwert
		höchstwert tiefstwert moyenne promedio media gjennomsnitt snitt gemiddelde mkt kinetic std stdev total count sum summary statistic first last
		limit threshold range alarm alert warning critical violation triggered excursion duration accuracy resolution hysteresis ober* unter* grenze seuil haut bas full weak charging active yes true`,
	kindLabel: `report title document csv log logg data export* download* generated automatically printed page file sheet record monitoring history chart table end start* stop* begin period interval
		rate frequency sample sampling point delay logging recording configuration setting mode format version firmware software hardware model type name description id no nr number
		serial sn certificate due valid memory used mission trip shipment order lot batch seal booking reference ref customer client company owner shipper consignee carrier
		sender receiver driver operator user author department purpose origin destination route vessel voyage truck trailer vehicle container reefer cargo product commodity
		carrying carriage recommended required declared initial final pulp evaporator
		goods pallet box weight gross net qty quantity location facility terminal port site address street road country city tel phone contact email www warehouse store storage room fridge
		refrigerator freezer cooler cold chain hold bay dock week month year signature signed approved reviewed checked confidential copyright rights sep row
		bericht messprotokoll messintervall messpunkte startzeit endzeit seriennummer serienummer gerät* kühl* kunde modell rapport relevé numéro série modèle informe registro cliente contenedor`,
	kindDevice:    `device logger datalogger serial sn seriennummer serienummer série serie gerät* container reefer tracker gateway node asset imei mac`,
	kindSensor:    `sensor probe channel ch input thermometer calibrat* kalibr* fühler kanal kanäle føler sonde sonda capteur givare anturi czujnik`,
	kindKey:       `index record row line entry seq sequence message event packet diagnostic payload checksum`,
	kindStatus:    `status state alarm alert result zustand état estado stato`,
	kindAlarm:     `alarm alert`,
	kindRemark:    `remark comment note event annotation bemerkung kommentar commentaire observaciones merknad opmerking`,
	kindPerson:    `initial signature signed checked operator user staff`,
	kindEquipment: `door lid compressor defrost fan power cooling genset tür porte puerta dør deur`,
	kindEvent: `open* closed on off running idle cycle load* unload* deliver* arriv* depart* transit customs inspect* check* restock* clean* mark
		start started geöffnet offen geschlossen kontroll* ouverte abierta åpen lukket`,
	kindGood:       `ok okay normal good valid pass passed connected online ready recording logging`,
	kindFalse:      `no none false off disabled null nein non nei`,
	kindVerb:       `is are was were be been has have ist sind est sont er`,
	kindAdjustment: `offset correction corrected corrección korrektur* adjust* calibrat* cal kalibr* bias gain scale scaling factor faktor divisor multiplier slope drift compensation decimal tenth hundredth raw`,
	kindFault:      `error err fault* fail* fehler* feil erreur`,
	kindReserved:   `not never without invalid wrong previous different disconnect* unplugged removed missing broken damaged expired dead lost shorted circuit simulat* dummy estimate* clock sign rtc reset nicht kein* ikke ej pas sin`,
})
