# C10: a manifest that showed false keys passed `manifest verify --id`

State: fixed

Found by a model that wrote none of the code. Each owner had a false `seat_tls_key`, followed by the true one as `SEAT_TLS_KEY`.

**Cause.** The TOML decoder matches keys in any letter case, and the last one wins.

**Fix.** Every key of every TOML file, also in an inline table, must consist of lower-case ASCII letters, digits and underscores. That also excludes letters that only fold to those, such as the kelvin sign.

**Test.** `TestManifestValidityAgreesWithJavaScript` and `TestSeatErrorsNameLineAndKey` in `internal/config`.

**Cost.** None.
