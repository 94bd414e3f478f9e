# TD2: a stray quotation mark dropped rows and their excursion

State: fixed

Found by a model that wrote none of the code. After `"door open`, 6 of 18 readings became a remark, if their times had a tab beside them or were missing.

- **Cause.** The fix of KE12 recognized an enclosed row only by a valid time, and trimmed it differently from a cell.
- **Fix.** No time is parsed there any more. A line of a quoted cell may be a row if it has the delimiter and a field that starts with a number or has five digits. This also ends two leads: clock-like fields were undercharged, and filled the cache of formats. A full cache is now a rejection, instead of making each new format no timestamp.
- **Test.** `TestQuotationMarkEnclosesNoRows` and `TestExhaustedFormatCacheIsARejection`, seen to fail without the fix.
- **Cost.** A remark with a line such as `3 pallets, wet` needs `ignore_lines`, as each remark of several lines did in revision 4. Kernel revision 5. [The common entry](../cold-chain-known-truth.md) has the counts.
