# N6-9: a thaw of dry ice was taken for a fault code

State: fixed

Found in kernel revision 3, before its release, by a model that wrote none of the code. The series -70.2, -52.1, -30.4 was rejected, and 06d8b20 read it.

- **Cause.** Two jumps were counted without their directions.
- **Fix.** A reading between two steps in one direction, within a factor of 8 of each other, is no fault code.
- **Test.** `TestExportsThatResembleDefectsAreRead`, "ramp through the range of fault codes".
- **Cost.** None measured.
