# K18: empty connections from a client's address locked that client out

State: partly fixed

Known from [the measurements of the connection limits](../connection-limits.md).

- **Symptom.** Beside 3,000 empty connections a second from its own address, a client that needed 2 s to authenticate was always evicted.
- **Cause.** Among equal charges the victim was the median by age, whether or not it had begun a handshake.
- **Fix.** The victim comes from the larger of two groups: the connections that the server has answered, and the others. A client's TLS hello directly follows its TCP handshake at any round trip, so a flood must now send valid hellos to evict it.
- **Rejected.** Always evicting unanswered connections first: once answered ones fill the limit, each new connection would be the only candidate. A smaller charge for a silent connection only moves the threshold. So does `TCP_DEFER_ACCEPT`, which was measured on a bare listener and not built in: the kernel held back all of 3,000 silent connections, but passed on 1,903 of 6,000, once its backlog of 4,096 was full.
- **Remaining.** A client that itself sends nothing for seconds after it connects cannot be told from the flood, since address and bytes are equal. With finite descriptors, some rate always evicts it.
- **Tests.** `TestEmptyConnectionsEvictNoClientThatIsInItsHandshake`. `TestClientThatDelaysItsHandshakeSurvivesEmptyConnections` is expected to fail.
- **Cost.** Two more passes over the candidates at an eviction.
