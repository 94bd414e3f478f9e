package scheduler_test

import (
	"flag"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/kaldmark-port/tallyport/internal/codec"
	"github.com/kaldmark-port/tallyport/internal/consensus"
	"github.com/kaldmark-port/tallyport/internal/executor"
	"github.com/kaldmark-port/tallyport/internal/payload"
	"github.com/kaldmark-port/tallyport/internal/scheduler"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/manifest"
	"github.com/kaldmark-port/tallyport/record"
)

var recordTranscripts = flag.Bool("record-transcripts", false, "record the golden transcripts of a new rules version")

var (
	goldenDirectory  = fmt.Sprint("testdata/rules-", manifest.RulesVersion)
	malformedPayload = []byte{0xff}
)

// commitsPerDigest keeps a transcript small. The checkpoints form a hash chain, so a digest covers all earlier commits.
const commitsPerDigest = 64

// transcript stores a workload's commits, so that it depends on no model, policy or floating point.
type transcript struct {
	definition manifest.Definition
	commits    []transcriptCommit
	// digests holds that of the last checkpoint in each commitsPerDigest commits.
	digests []record.Digest
}

type transcriptCommit struct {
	clockMs uint64
	blocks  []transcriptBlock
}

type transcriptBlock struct {
	author  record.Owner
	round   uint64
	payload []byte
	// verified skips the signature checks, since the model signs nothing.
	verified bool
}

// Code stores clocks and rounds as differences, which compress well.
func (tr *transcript) Code(c *codec.Codec) {
	var lastClockMs, lastRound uint64
	codeDifference := func(value, last *uint64) {
		difference := *value - *last
		c.Uint64(&difference)
		*last += difference
		*value = *last
	}
	codec.List(c, "commits", &tr.commits, math.MaxInt32, func(commit *transcriptCommit, c *codec.Codec) {
		codeDifference(&commit.clockMs, &lastClockMs)
		codec.List(c, "blocks", &commit.blocks, math.MaxInt32, func(block *transcriptBlock, c *codec.Codec) {
			block.author.Code(c)
			codeDifference(&block.round, &lastRound)
			c.Bytes("payload", &block.payload, math.MaxInt32)
			c.Bool(&block.verified)
		})
	})
	codec.List(c, "digests", &tr.digests, math.MaxInt32, (*record.Digest).Code)
	tr.definition.Code(c) // It is last, since its own last fields are optional.
}

// addCommit is an observer.
func (tr *transcript) addCommit(m *manifest.Manifest, _ *scheduler.Scheduler, commit scheduler.Commit, _ *scheduler.Result) {
	added := transcriptCommit{clockMs: commit.ClockMs}
	for _, block := range commit.Blocks {
		stored := transcriptBlock{author: block.Author, round: block.Round}
		if parsed := block.Payload; parsed != nil {
			stored.payload, stored.verified = malformedPayload, parsed.VerifyVotes() && parsed.VerifySubmissions()
			if entries, err := parsed.GetPayload(); err == nil {
				stored.payload = entries.Append(nil)
			}
		}
		added.blocks = append(added.blocks, stored)
	}
	tr.definition, tr.commits = m.Definition, append(tr.commits, added)
}

func (c *transcriptCommit) convert(m *manifest.Manifest) *consensus.Commit {
	commit := &consensus.Commit{ClockMs: c.clockMs}
	for _, stored := range c.blocks {
		block := &consensus.Block{Payload: stored.payload}
		if stored.verified {
			parsed := payload.Parse(m, stored.author, stored.payload)
			parsed.MarkVerified()
			block.Attachment = parsed
		}
		block.Header.Author, block.Header.Round = stored.author, stored.round
		commit.Blocks = append(commit.Blocks, block)
	}
	return commit
}

// computeDigests makes every second commit a snapshot point, so the checkpoints cover records and snapshot bytes.
func (tr *transcript) computeDigests() (digests []record.Digest) {
	m := testconsortium.New(func(definition *manifest.Definition) {
		*definition = tr.definition
		for index := range definition.Owners {
			definition.Owners[index].SeatAddress = "127.0.0.1:1" // The encoding has no addresses.
		}
	}).Manifest
	state := executor.New(m)
	var last record.Checkpoint
	for commits := range slices.Chunk(tr.commits, commitsPerDigest) {
		for index := range commits {
			commit := commits[index].convert(m)
			if (len(commits)-index)%2 == 1 {
				commit.Position = []byte("position")
			}
			if entry := state.Apply(commit).Entry; entry != nil {
				last = entry.Checkpoint
			}
		}
		digests = append(digests, m.ID().Hash(&last))
	}
	return digests
}

func writeTranscripts(t *testing.T) {
	require.NoError(t, os.Mkdir(goldenDirectory, 0o755), "a rules version is recorded only once; raise manifest.RulesVersion")
	require.NoError(t, os.WriteFile(constantsPath, []byte(strings.Join(listConstants(t), "")), 0o644))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression))
	require.NoError(t, err)
	for name, runWorkload := range ruleWorkloads {
		var recorded transcript
		runWorkload(t, recorded.addCommit)
		recorded.digests = recorded.computeDigests()
		require.NoError(t, os.WriteFile(filepath.Join(goldenDirectory, name+".zst"), encoder.EncodeAll(codec.Append(nil, &recorded), nil), 0o644))
	}
}

// scripts/test-rules fails if a committed transcript was ever replaced.
func TestGoldenTranscripts(t *testing.T) {
	t.Parallel()
	if *recordTranscripts {
		writeTranscripts(t)
	}
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	t.Cleanup(decoder.Close)
	for name := range ruleWorkloads {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			compressed, err := os.ReadFile(filepath.Join(goldenDirectory, name+".zst"))
			require.NoError(t, err, "record a new rules version with -record-transcripts")
			encoded, err := decoder.DecodeAll(compressed, nil)
			require.NoError(t, err)
			var golden transcript
			require.NoError(t, codec.Decode(encoded, &golden))
			require.NotEmpty(t, golden.digests)
			for index, digest := range golden.computeDigests() {
				require.True(t, digest == golden.digests[index], "records or snapshot bytes differ in commits %d to %d; that needs a new manifest.RulesVersion",
					index*commitsPerDigest, (index+1)*commitsPerDigest-1)
			}
		})
	}
}
