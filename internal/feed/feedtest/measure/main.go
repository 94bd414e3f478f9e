// Command measure follows the feeds of a running local cluster, and prints their rate and delay:
//
//	go run ./internal/feed/feedtest/measure -cluster D -owners 0,1 -idle-timeout 5s
//
// D is the directory of "tallyport dev", or the subdirectory cluster of "tallyport-lab run". It enrolls one reader for each owner.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldmark-port/tallyport/client"
	"github.com/kaldmark-port/tallyport/internal/localcluster"
	"github.com/kaldmark-port/tallyport/internal/testconsortium"
	"github.com/kaldmark-port/tallyport/record"
)

var (
	clusterDirectory = flag.String("cluster", "", "directory of the cluster (required)")
	ownerList        = flag.String("owners", "0", "indexes of the owners whose feeds to follow")
	idleTimeout      = flag.Duration("idle-timeout", 5*time.Second, "end a feed this long after its last result")
	batchPause       = flag.Duration("pause", 0, "sleep after each batch, as a slow consumer")
	endsAtStart      = flag.Bool("end-at-start", false, "end a feed at its first result after the start, without checking the sequences")
)

// tally holds what all feeds have received.
type tally struct {
	mutex sync.Mutex
	// delays are measured from the wall time of each checkpoint after startTime. It is guarded by mutex, like the rest.
	delays                         []time.Duration
	startTime, firstTime, lastTime time.Time
	// sequences lists the ended jobs of each device.
	sequences map[record.DeviceID][]uint64
}

func main() {
	if flag.Parse(); *clusterDirectory == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	if err := measureFeeds(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "measure:", err)
		os.Exit(1)
	}
}

func measureFeeds(ctx context.Context) error {
	layout, err := localcluster.Open(*clusterDirectory)
	if err != nil {
		return err
	}
	var readers []client.Identity
	var enrollments []record.Enrollment
	for text := range strings.SplitSeq(*ownerList, ",") {
		owner, err := strconv.ParseUint(text, 10, 8)
		if err != nil || owner >= record.OwnerCount {
			return fmt.Errorf("owner is %q, expected an index below %d", text, record.OwnerCount)
		}
		reader := client.Identity{Principal: record.Principal{Owner: record.Owner(owner), Role: record.RoleReader, Name: "measure"}, Key: testconsortium.DeriveKey("measure " + text)}
		readers, enrollments = append(readers, reader), append(enrollments, record.Enrollment{Principal: reader.Principal, Key: reader.GetPublicKey()})
	}
	if err := layout.Enroll(ctx, enrollments); err != nil {
		return err
	}
	consumer := client.New(layout.Manifest, client.Options{})
	defer consumer.Close()
	received := &tally{sequences: map[record.DeviceID][]uint64{}, startTime: time.Now()}
	group, ctx := errgroup.WithContext(ctx)
	for _, reader := range readers {
		group.Go(func() error { return received.followFeed(ctx, consumer, reader) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return received.printSummary()
}

func (t *tally) followFeed(ctx context.Context, consumer *client.Client, reader client.Identity) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(time.Hour, cancel)
	for batch, err := range consumer.WatchResults(ctx, reader, client.WatchOptions{}) {
		if err != nil && !errors.Is(err, context.Canceled) {
			return err
		} else if err == nil && len(batch.Results) > 0 {
			if t.addResults(batch.Results) && *endsAtStart {
				break
			}
			idleTimer.Reset(*batchPause + *idleTimeout)
			time.Sleep(*batchPause)
		}
	}
	return nil
}

// addResults reports whether any feed has had a result after startTime.
func (t *tally) addResults(results []client.WatchedResult) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.lastTime = time.Now(); t.firstTime.IsZero() {
		t.firstTime = t.lastTime
	}
	for _, result := range results {
		if outcomeTime := time.UnixMilli(int64(result.Certificate.Outcome.Checkpoint.Checkpoint.WallTimeMs)); outcomeTime.After(t.startTime) {
			t.delays = append(t.delays, t.lastTime.Sub(outcomeTime))
		}
		t.sequences[result.JobID.Device] = append(t.sequences[result.JobID.Device], result.JobID.Sequence)
	}
	return len(t.delays) > 0
}

// printSummary fails unless each device's sequences are consecutive from 1.
func (t *tally) printSummary() error {
	resultCount := 0
	for device, sequences := range t.sequences {
		resultCount += len(sequences)
		slices.Sort(sequences)
		for index, sequence := range sequences {
			if sequence != uint64(index+1) && !*endsAtStart {
				return fmt.Errorf("device %s has sequence %d, expected %d", device.Name, sequence, index+1)
			}
		}
	}
	elapsed := t.lastTime.Sub(t.startTime)
	fmt.Printf("%d results in %.2f s, %.0f/s; the first after %d ms", resultCount, elapsed.Seconds(), float64(resultCount)/elapsed.Seconds(), t.firstTime.Sub(t.startTime).Milliseconds())
	if count := len(t.delays); count > 0 {
		slices.Sort(t.delays)
		fmt.Printf("; delay p50 %d ms, p99 %d ms, max %d ms", t.delays[count/2].Milliseconds(), t.delays[count*99/100].Milliseconds(), t.delays[count-1].Milliseconds())
	}
	fmt.Println()
	return nil
}
