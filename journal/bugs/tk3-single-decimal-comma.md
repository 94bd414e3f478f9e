# TK3: one unquoted decimal comma was truncated

State: fixed

Found by a model that wrote none of the code. Under `Time,Temp,Notes` and `temperature_column=2`, the row `time,8,7,` was certified as 8.

- **Cause.** The width of a row was compared without its empty last cells, and any row with a decimal point ended the other checks.
- **Fix.** Two adjacent integers are rejected if their row is wider than both the header and the narrowest row, or if the second stands in a column of remarks or with an unknown name that starts empty.
- **Test.** `TestSingleDecimalCommaIsRejected`, seen to fail without the fix.
- **Cost.** Such a valid log needs `decimal_separator=point`. Kernel revision 5.
