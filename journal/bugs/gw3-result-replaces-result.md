# GW3: One job's result file replaced another's

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** With cameras that rename each upload to one name, 1 to 3 of about 190 certified jobs had no result file.
- **Cause.** A file that was replaced during its claim gave two jobs one claim ID, and only the first candidate for a result's name was tested.
- **Fix.** A claim whose file has changed submits nothing, and that file settles again. Every candidate name is tested, also in `failed/` and for the claim itself.
- **Test.** `TestJobsOfOneClaimKeepTheirResults`.
- **Cost.** A few `lstat` calls for each file.
