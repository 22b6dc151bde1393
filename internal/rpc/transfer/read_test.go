package transfer_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/nimbara/nimbara/internal/model/ids"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc"
	"github.com/nimbara/nimbara/internal/rpc/piecerpc/piecetest"
	"github.com/nimbara/nimbara/internal/rpc/servicereport"
	"github.com/nimbara/nimbara/internal/rpc/transfer"
)

const segmentSize = 16 << 20

var (
	foreground = transfer.SessionConfig{}
	background = transfer.SessionConfig{Priority: piecerpc.Background}
)

func TestReadsFollowChangingRates(t *testing.T) {
	// The round trips do not predict the rates.
	profiles := []nodeProfile{mediumProfile, {bytesPerSecond: 4 * megabit, roundTrip: 10 * time.Millisecond}}
	runWithFleet(t, 80, profiles, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		scheduler := cluster.newScheduler(nil)
		readSegment := func() time.Duration {
			defer time.Sleep(time.Second)
			return timeReads(t, scheduler, foreground, stored.newReads(cluster.holders, ids.RequiredPieces)...)
		}
		// One whole piece from a slow node takes 1.2 s.
		checkAtMost(t, "the first read", readSegment(), time.Second)
		readSegment()
		checkAtMost(t, "a read with estimates", readSegment(), 250*time.Millisecond)
		// The ranges of these nodes fit the duplicate budget. Without duplicates the read takes 3.2 s.
		for index := range 4 {
			cluster.links[2*index].setRate(1 * megabit)
		}
		checkAtMost(t, "the read after 4 fast nodes fell to 1 Mbit/s", readSegment(), time.Second)
		readSegment()
		checkAtMost(t, "a later read", readSegment(), 300*time.Millisecond)
		checkAtMost(t, "the received size", cluster.getReceivedSize(), 6*segmentSize*110/100)
	})
}

func TestColdReadDoesNotWaitForDistantHolders(t *testing.T) {
	distantProfile := nodeProfile{bytesPerSecond: 20 * megabit, roundTrip: 160 * time.Millisecond}
	profiles := []nodeProfile{fastProfile, mediumProfile, fastProfile, mediumProfile, distantProfile, mediumProfile}
	for _, size := range []int{1000, 1 << 20} {
		runWithFleet(t, ids.TotalPieces, profiles, func(t *testing.T, cluster *testFleet) {
			reads := cluster.storeSegment(size).newReads(cluster.holders, ids.RequiredPieces)
			duration := timeReads(t, cluster.newScheduler(nil), transfer.SessionConfig{IsCustomer: true}, reads...)
			// A dial and a call take three round trips, which is 480 ms for a distant holder.
			checkAtMost(t, fmt.Sprintf("a read of %d bytes", size), duration, 450*time.Millisecond)
		})
	}
}

func TestFaultyHoldersAreReplacedAndThenAvoided(t *testing.T) {
	for name, behavior := range map[string]piecetest.Behavior{
		"frozen":     piecetest.Frozen,
		"corrupting": piecetest.Corrupting,
		"missing":    piecetest.Missing,
		"failing":    piecetest.Failing,
	} {
		for _, size := range []int{1000, 4 << 20} {
			t.Run(fmt.Sprint(name, size), func(t *testing.T) {
				runWithFleet(t, 45, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
					cluster.storeSegment(size)
					scheduler := cluster.newScheduler(nil)
					readSegment := func(requiredCount int) time.Duration {
						reads := newSegment(t, 0, size).newReads(cluster.holders, requiredCount)
						return timeReads(t, scheduler, foreground, reads...)
					}
					readSegment(len(cluster.holders))
					cluster.setBehavior(0, 10, behavior)
					checkAtMost(t, "the first read", readSegment(ids.RequiredPieces), 2500*time.Millisecond)
					for range 3 {
						readSegment(ids.RequiredPieces)
					}
					checkAtMost(
						t,
						"a later read",
						min(readSegment(ids.RequiredPieces), readSegment(ids.RequiredPieces)),
						250*time.Millisecond,
					)
				})
			})
		}
	}
}

func TestReadEndsOnceTooFewHoldersRemain(t *testing.T) {
	runWithFleet(t, 30, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		read := cluster.storeSegment(1000).newReads(cluster.holders, ids.RequiredPieces)[0]
		cluster.setBehavior(0, 30, piecetest.Frozen)
		cluster.setBehavior(0, 2, piecetest.Missing)
		startedAt := time.Now()
		session := cluster.newScheduler(nil).NewSession(foreground)
		defer session.Close()
		session.AddReads(read)
		if waitForReads(t, session, 1) != 0 || len(read.Failures) != 2 ||
			read.Failures[0].Outcome != transfer.OutcomeMissing {
			t.Errorf("failures are %v, expected an incomplete read with 2 missing pieces", read.Failures)
		}
		checkAtMost(t, "the duration", time.Since(startedAt), 250*time.Millisecond)
	})
}

func TestManyProcessesShareSlowLinks(t *testing.T) {
	const nodeCount, requiredCount, readCount = 12, 6, 32
	for _, processCount := range []int{1, 32} {
		for name, config := range map[string]transfer.SessionConfig{"foreground": foreground, "background": background} {
			t.Run(fmt.Sprint(name, processCount), func(t *testing.T) {
				runWithFleet(t, nodeCount, []nodeProfile{slowProfile}, func(t *testing.T, cluster *testFleet) {
					cluster.links[0].setRate(1 * megabit)
					stored := cluster.storeSegment(segmentSize)
					startedAt := time.Now()
					var readers sync.WaitGroup
					for range processCount {
						scheduler := cluster.newScheduler(nil)
						for range readCount / processCount {
							readers.Go(
								func() {
									timeReads(t, scheduler, config, stored.newReads(cluster.holders, requiredCount)...)
								},
							)
						}
					}
					time.Sleep(2 * time.Second)
					auditDuration := timeReads(
						t, cluster.newScheduler(nil), foreground, stored.newShareRead(cluster.holders[1]),
					)
					checkAtMost(t, "an audit with its dial", auditDuration, 2*time.Second)
					readers.Wait()
					usefulSize := readCount * requiredCount * stored.Geometry.PieceLength
					checkAtMost(
						t,
						"the duration",
						time.Since(startedAt),
						getLinkTime(usefulSize, (4*nodeCount-3)*megabit)*16/10,
					)
					checkAtMost(t, "the received size in percent", 100*cluster.getReceivedSize()/usefulSize, 115)
				})
			})
		}
	}
}

func TestSlowDownlinkCausesNoFailureAndFewDuplicates(t *testing.T) {
	runWithFleet(t, 80, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		cluster.network.clientDownlink.bytesPerSecond.Store(2 * megabit)
		reads := cluster.storeSegment(segmentSize).newReads(cluster.holders, ids.RequiredPieces)
		duration := timeReads(t, cluster.newScheduler(nil), foreground, reads...)
		checkAtMost(t, "the duration", duration, getLinkTime(segmentSize, 2*megabit)*115/100)
	})
}

func TestSilentlyDroppedConnectionIsReplaced(t *testing.T) {
	runWithFleet(t, 1, []nodeProfile{fastProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(1000)
		scheduler := cluster.newScheduler(nil)
		timeReads(t, scheduler, foreground, stored.newShareRead(cluster.holders[0]))
		cluster.links[0].epoch.Add(1)
		checkAtMost(
			t, "the read", timeReads(t, scheduler, foreground, stored.newShareRead(cluster.holders[0])), 3*time.Second,
		)
	})
}

func TestPromotedSessionPassesEarlierOnes(t *testing.T) {
	runWithFleet(t, 1, []nodeProfile{slowProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		scheduler := cluster.newScheduler(nil)
		var session *transfer.Session
		var reads []*transfer.Read
		for range 10 {
			session = scheduler.NewSession(background)
			defer session.Close()
			reads = stored.newReads(cluster.holders, 1)
			session.AddReads(reads...)
			time.Sleep(200 * time.Millisecond)
		}
		promotedAt := time.Now()
		session.Promote(ids.RequiredPieces)
		waitForReads(t, session, len(reads))
		checkAtMost(t, "the duration", time.Since(promotedAt), getLinkTime(stored.Geometry.PieceLength, 4*megabit)*2)
	})
}

func TestPromotedSessionsRunInTheOrderOfTheirCurrentHealth(t *testing.T) {
	runWithFleet(t, 1, []nodeProfile{slowProfile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		scheduler := cluster.newScheduler(nil)
		var sessions []*transfer.Session
		for _, health := range []int{35, 35, 35, 35, 35, 31} {
			session := scheduler.NewSession(background)
			defer session.Close()
			session.Promote(health)
			session.AddReads(stored.newReads(cluster.holders, 1)...)
			sessions = append(sessions, session)
			time.Sleep(200 * time.Millisecond)
		}
		checkRunsNext := func(name string, session *transfer.Session) {
			startedAt := time.Now()
			waitForReads(t, session, len(stored.newReads(nil, 1)))
			checkAtMost(t, name, time.Since(startedAt), getLinkTime(stored.Geometry.PieceLength, 4*megabit)*2)
		}
		checkRunsNext("the duration of the newest session", sessions[5])
		sessions[4].Promote(30)
		checkRunsNext("the duration of a session whose health has fallen", sessions[4])
	})
}

func TestNodeObeysItsSendLimitAndBusyReadsAreRetried(t *testing.T) {
	const sendLimit, processCount = 250_000, 8
	profile := fastProfile
	profile.sendLimit = sendLimit
	runWithFleet(t, 1, []nodeProfile{profile}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(segmentSize)
		recorder := new(servicereport.Recorder)
		startedAt := time.Now()
		var readers sync.WaitGroup
		for range processCount {
			scheduler := cluster.newScheduler(recorder)
			readers.Go(func() { timeReads(t, scheduler, background, stored.newReads(cluster.holders, 1)...) })
		}
		time.Sleep(10 * time.Second)
		checkAtMost(t, "the size after 10 s", cluster.getReceivedSize(), 11*sendLimit)
		auditDuration := timeReads(t, cluster.newScheduler(nil), foreground, stored.newShareRead(cluster.holders[0]))
		checkAtMost(t, "an audit with its dial", auditDuration, 150*time.Millisecond)
		readers.Wait()
		totalSize := processCount * stored.Geometry.PieceLength
		checkAtMost(t, "the duration", time.Since(startedAt), getLinkTime(totalSize, sendLimit)*13/10)

		sums := recorder.TakeSums()[0]
		rangeCount := processCount * len(stored.newReads(nil, 1))
		if int(sums.OtherBytes) != totalSize || sums.BusyCount == 0 ||
			int(sums.ServedCount+sums.BusyCount) != rangeCount {
			t.Errorf("the recorder has %v, expected %d bytes and %d first attempts, some busy",
				sums, totalSize, rangeCount)
		}
	})
}

func TestCallTimeoutCountsOnlyTheTimeOfTheNode(t *testing.T) {
	const roundTrip = 300 * time.Millisecond
	config := transfer.SessionConfig{CallTimeout: time.Second, Admit: func(context.Context, int64) error {
		time.Sleep(5 * time.Second)
		return nil
	}}
	runWithFleet(t, 1, []nodeProfile{{roundTrip: roundTrip}}, func(t *testing.T, cluster *testFleet) {
		stored := cluster.storeSegment(1000)
		timeReads(t, cluster.newScheduler(nil), config, stored.newShareRead(cluster.holders[0]))

		// The dial and the call take three round trips.
		config.CallTimeout = 2*roundTrip + time.Millisecond
		read := stored.newShareRead(cluster.holders[0])
		session := cluster.newScheduler(nil).NewSession(config)
		defer session.Close()
		session.AddReads(read)
		waitForReads(t, session, 1)
		if len(read.Failures) != 1 || read.Failures[0].Outcome != transfer.OutcomeUnanswered {
			t.Errorf("failures are %v, expected one unanswered call", read.Failures)
		}
	})
}

func TestReadsSurviveRandomFaultsAndCancellations(t *testing.T) {
	const nodeCount, faultyCount, requiredCount = 12, 6, 5
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithFleet(t, nodeCount, []nodeProfile{fastProfile, slowProfile}, func(t *testing.T, cluster *testFleet) {
				random := rand.New(rand.NewPCG(seed, 0))
				size := []int{1000, 1 << 20, 4 << 20}[seed%3]
				cluster.storeSegment(size)
				scheduler := cluster.newScheduler(nil)
				var readers sync.WaitGroup
				for range 40 {
					cluster.setBehavior(
						random.IntN(faultyCount), 1, piecetest.Behavior(random.IntN(int(piecetest.Missing)+1)),
					)
					cluster.links[random.IntN(faultyCount)].epoch.Add(random.Int64N(2))
					cluster.links[random.IntN(nodeCount)].setRate(megabit << random.IntN(8))
					config := transfer.SessionConfig{Priority: piecerpc.Priority(random.IntN(2))}
					reads := newSegment(t, 0, size).newReads(cluster.holders, requiredCount)
					readers.Go(func() { timeReads(t, scheduler, config, reads...) })
					canceled := scheduler.NewSession(config)
					canceled.AddReads(newSegment(t, 0, size).newReads(cluster.holders, requiredCount)...)
					time.Sleep(time.Duration(random.IntN(200)) * time.Millisecond)
					canceled.Close()
				}
				readers.Wait()
			})
		})
	}
}
