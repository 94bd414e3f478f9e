// Package e2e tests the tallyport binary as its users run it: as separate processes, with TLS
// sockets and disks. It holds only tests.
package e2e
