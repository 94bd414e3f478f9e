package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/audit"
)

func TestUsageTablesShowWhoGaveToWhom(t *testing.T) {
	compute := audit.Compute{Runs: 2, CostMs: 1050}
	exchange := audit.Exchange{Pairs: []audit.Pair{{WorkerOwner: "b", DeviceOwner: "a", Compute: compute}}}
	for index := range exchange.Balances {
		exchange.Balances[index].Owner = string(rune('a' + index))
	}
	exchange.Balances[0].Used, exchange.Balances[1].Given = compute, compute
	require.Equal(t, table{
		{"KERNEL", "VERSION", "OWNER", "GIVEN", "USED", "NET"},
		{"k", uint16(2), "a", "0.000", "1.050", "-1.050"}, {"k", uint16(2), "b", "1.050", "0.000", "+1.050"},
		{"(all)", "-", "a", "0.000", "1.050", "-1.050"}, {"(all)", "-", "b", "1.050", "0.000", "+1.050"},
	}, buildKernelTable(&audit.Usage{Exchange: exchange, Kernels: []audit.KernelExchange{{Name: "k", Version: 2, Exchange: exchange}}}))
	for index, expected := range (table{{"WORKERS OF", "a", "b"}, {"a", "0.000", "0.000"}, {"b", "1.050", "0.000"}}) {
		require.Equal(t, expected, buildPairTable(&exchange)[index][:3])
	}
}
