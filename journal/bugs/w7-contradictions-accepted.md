# W7: cold-chain accepted contradicting units and zones

State: fixed

Found by a model that wrote none of the code. `Unit,°F` with `unit=c` gave a result.

- **Cause.** Any text that was not understood let the parameter win, and cells with their own unit were never compared with the header.
- **Fix.** All understood statements about the readings, footers and cells included, are compared with each other and with the parameter first. A scaled unit matches no parameter.
- **Test.** `TestDefectiveExportsAreReadCorrectlyOrRejected`, "contradicting units" and "contradicting zones", which fails on revision 2.
- **Cost.** Kernel revision 3. [The common entry](../cold-chain-accounting.md) has the design and the rejection rates.
