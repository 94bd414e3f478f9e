package localcluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAutomaticPortsEndBelowEphemeralRange(t *testing.T) {
	for ephemeralRange, expectedLastPort := range map[string]int{
		"16384\t32767\n": 16_383, "32768\t60999\n": 32_767, "49152\t65535\n": 32_767, "1024\t65535\n": 32_767, "": 32_767,
	} {
		require.Equal(t, expectedLastPort, minAutomaticPort+countAutomaticPorts(ephemeralRange)-1, "range %q", ephemeralRange)
	}
}
