package manifest_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

func TestInvalidAmendmentsNameTheCause(t *testing.T) {
	founding := testconsortium.New()
	current, _ := founding.Enact(nil, testconsortium.ReplaceOwner(5, "newcomer"))
	retired := founding.Manifest.Owners[5]
	for expected, edits := range map[string][]func(*manifest.Definition){
		"must remain test":           {func(d *manifest.Definition) { d.Name = "other" }},
		"below the previous version": {func(d *manifest.Definition) { d.RulesVersion-- }},
		"replaces 2 owners":          {testconsortium.ReplaceOwner(0, "first"), testconsortium.ReplaceOwner(1, "second")},
		"needs a new name":           {testconsortium.ReplaceOwner(0, "first"), func(d *manifest.Definition) { d.Owners[0].Name = retired.Name }},
		"owner renamed: root key":    {func(d *manifest.Definition) { d.Owners[0].Name = "renamed" }},
		"owner0: seat signing key":   {func(d *manifest.Definition) { d.Owners[0].SeatSigningKey = retired.SeatTLSKey }},
	} {
		_, err := current.Manifest.Amend(testconsortium.Draft(current.Manifest, edits...))
		require.ErrorContains(t, err, expected)
	}

	_, err := current.Manifest.Amend(testconsortium.Draft(founding.Manifest))
	require.ErrorContains(t, err, "does not follow the manifest of epoch 1")
	altered := testconsortium.Draft(current.Manifest)
	altered.Amendment.SeatAddresses[0] = "127.0.0.1:1"
	_, err = current.Manifest.Amend(altered)
	require.ErrorContains(t, err, "changed after it was signed")
	repeated := testconsortium.Draft(current.Manifest)
	repeated.Signatures = slices.Repeat(repeated.Signatures[:2], 3)
	_, err = current.Manifest.Amend(repeated)
	require.ErrorContains(t, err, "3 of the root keys")
}

func TestAmendmentMayNameLaterRulesButProvesNoEpoch(t *testing.T) {
	m := testconsortium.New().Manifest
	next, err := m.Amend(testconsortium.Draft(m, func(d *manifest.Definition) { d.RulesVersion, d.Owners[1].Share = manifest.RulesVersion+1, 9 }))
	require.NoError(t, err)
	require.Equal(t, []any{m.ID(), uint32(9)}, []any{next.ID(), next.Owners[1].Share})
	require.Same(t, m, m.GetLatest())
}

func FuzzAmendment(f *testing.F) {
	m := testconsortium.New().Manifest
	f.Add(codec.Append(nil, &testconsortium.Draft(m, func(d *manifest.Definition) { d.Owners[1].Share = 9 }).Amendment))
	f.Fuzz(func(t *testing.T, data []byte) {
		var amendment record.Amendment
		if codec.Decode(data, &amendment) != nil {
			return
		}
		if next, err := m.ParseAmendment(&amendment); err == nil {
			require.Equal(t, amendment.Manifest, codec.Append(nil, &next.Definition))
		}
	})
}
