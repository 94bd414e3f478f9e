# GW12: Some valid names got no result

State: fixed

Found by a model that wrote none of the code.

- **Symptom.** No result came for a subdirectory in Latin-1, a name above 235 bytes, `log.json/photo.png` after a file `log`, or a `GET` of the key `/`.
- **Cause.** `fs.WalkDir` requires UTF-8. The claim's prefix exceeded `NAME_MAX`. A result had the name of the directory. A wildcard of `http.ServeMux` does not match `%2F` alone.
- **Fix.** The scan reads directories itself. A long name is claimed into a directory `.tallyport-ID`, and its result's name is shortened if necessary. A result goes into the deepest directory that can exist. The key `/` has its own route.
- **Test.** `TestEachValidNameGetsAResult`.
- **Cost.** None.
