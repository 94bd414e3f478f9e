# N39-3: site names, settings and true excursions were rejected

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code.

- **Symptom.** `Depot,Oslo North` and `Delayed start (UTC),Off` made the zone ambiguous (KERN-7). Also rejected were `Kanal 1,Aktiv` and `Channel 1,Default` above a warm log, a single -1.0 in a log of half degrees, and a second person's single spike. A comparison with the earlier kernel added `Delta T,5`, `Above range` beside an open door, `Temperature data from test shipment` and `Discard shipment if frozen`.
- **Cause.** Rules for K11, W5, N10-8, N26-2 and N34-1 matched forms that valid logs have too. [The gate](../cold-chain-gate.md), on which they were tuned, has no such valid log.
- **Fix.** Those rules are undone, and so is the one for titles such as `All in Pacific`, whose form a site's name can have (reasoned). A false flag denies a zone only if the zone is its whole label, and `0` denies a unit only if the unit is.
- **Test.** `TestSiteNamesAndSettingsAreIgnored` and `TestAbruptTrueExcursionsAreRead`.
- **Cost.** Of the gate's 626 suspect logs, 60 are read instead of 49; before those rules, 63 were. The expected failures of K11, N10-8 and N34-1 have their earlier inputs again.
