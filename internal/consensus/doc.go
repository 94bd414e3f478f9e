// Package consensus orders opaque payloads with an uncertified block DAG, after Mysticeti, for seven
// seats of which two may be faulty. docs/consensus.md describes the protocol.
//
// Core is a state machine without goroutines, clock or I/O: events and the time go in, and an Output
// says what to persist, send and deliver. Decoding and signature checks are separate functions, so
// they can run on other goroutines.
//
// Safety rests on these invariants:
//
//   - A block enters the DAG only after its parents above the base round (admit.go, pending.go).
//   - A leader's decision is a function of the DAG that more blocks never change (commitrule.go).
//   - A commit is a function of its leaders and the Position before it (linearize.go).
//   - The seat signs rounds in ascending order, above any that it signed before it started
//     (start.go, package recovery), and no block or commit leaves before its history is synced (Output).
//
// Progress rests on availability: every honest seat can get the history of every honest block.
//
//   - The base round comes from a snapshot that any peer can install (dag.go).
//   - Every limit on twins and payloads gives way in a stall (twins.go, sponsor.go), and a seat links
//     only history that needs no long one (linkable.go).
//   - A dropped payload is fetched again (fetch.go), and any stored block can be served (read.go).
//
// Everything else affects only speed and memory: when to propose (pacer.go), what to link (link.go,
// overdue.go, reputation.go), which payloads stay in memory (payloads.go), and how whole rounds travel
// (catchup.go). Every timeout is local, and none follows from a time that includes a wait (roundtrip.go).
package consensus
