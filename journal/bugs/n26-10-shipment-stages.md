# N26-10: shipment stages beside an abrupt excursion were rejected

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** `Shipment status` with `Customs inspection` or `Handover` during an excursion was rejected.
- **Cause.** The vocabulary of stages had locations, and few of the events at them.
- **Fix.** It has those events. `Idle` is a stage only after a motion such as `Moving`. A state with a word for the logger is no stage.
- **Test.** `TestPeopleAndShipmentStagesAreIgnored`.
- **Cost.** None known. `Completed`, `Created` and unknown stages still need `temperature_column`, because the logger may be outside the cargo then.
