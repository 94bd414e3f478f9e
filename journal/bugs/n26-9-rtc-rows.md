# N26-9: any row with "RTC" made the time zone ambiguous

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `RTC battery,OK` and `Carrier,RTC Logistics` needed `time_zone`.
- **Cause.** `RTC` became a word for the clock, and any text about the clock may name a zone.
- **Fix.** It is ignored in the name of a party, beside a known good state, and in a battery's voltage.
- **Test.** `TestOrdinaryRowsAboutChannelsProbesAndClocksAreIgnored`.
- **Cost.** None known.
