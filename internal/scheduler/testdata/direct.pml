/*
 * Direct certification of one job (direct.go and package endorser). scripts/test-model checks it.
 *
 * Two seats, the relay and two of the three replicas are Byzantine. They have no state here: the seats endorse and close whenever
 * that helps, the replicas vote for both outputs, and the relay sends any triple to any seat. The kernel gives either output in each
 * run. The log is one atomic sequence, which each honest seat applies at its own pace. One seat may crash, and one may lose its disk.
 * Each macro in an #ifdef plants a bug.
 */
#define HONEST_COUNT 5
#define FAULTY_COUNT 2
#define QUORUM 5

/* Outcomes and stored triples. FALSE_A has the output A and an invalid signature. */
#define NONE 0
#define A 1
#define B 2
#define FAILURE 3
#define FALSE_A 3

/* The job's phases in the log. CLOSED has a quorum's closes, and ENDED an outcome. */
#define OPEN 0
#define CLOSING 1
#define CLOSED 2
#define ENDED 3

byte phase, outcome, closeCount;
bit isValid[4];    /* by output: whether a qualifying triple with valid signatures exists */
byte endorsers[4]; /* by output: a bit for each honest seat whose endorsement has left */
bit hasCrashed, hasWiped, hasEpochEnded;

byte view[HONEST_COUNT], stored[HONEST_COUNT];
bit isSynced[HONEST_COUNT], hasClosed[HONEST_COUNT], isIncomplete[HONEST_COUNT];

#define countBits(mask) ((mask & 1) + (mask >> 1 & 1) + (mask >> 2 & 1) + (mask >> 3 & 1) + (mask >> 4 & 1))
#define hasCertificate(output) (isValid[output] && countBits(endorsers[output]) + FAULTY_COUNT >= QUORUM)

#if defined(SIGNER_SAYS_PENDING)
#define maySayPending(seat) (view[seat] != ENDED)
#elif defined(WIPED_SEAT_SAYS_PENDING)
#define maySayPending(seat) (view[seat] == CLOSED || view[seat] != ENDED && stored[seat] == NONE)
#else
#define maySayPending(seat) (view[seat] == CLOSED || view[seat] != ENDED && stored[seat] == NONE && !isIncomplete[seat])
#endif
#define pendingCount (maySayPending(0) + maySayPending(1) + maySayPending(2) + maySayPending(3) + maySayPending(4))

/* An endorsement covers the votes' signatures, so one of FALSE_A is none of A. */
#ifdef ENDORSE_OUTPUT_ONLY
#define endorsedTriple(seat) (stored[seat] == FALSE_A -> A : stored[seat])
#else
#define endorsedTriple(seat) (stored[seat])
#endif

#ifdef WIPED_SEAT_CLOSES
#define mayClose(seat) true
#else
#define mayClose(seat) (!isIncomplete[seat])
#endif

#ifdef FOUR_CLOSES
#define CLOSE_QUORUM 4
#else
#define CLOSE_QUORUM QUORUM
#endif

inline endJob(result) { phase = ENDED; outcome = result }

inline endorse() {
	if
	:: endorsedTriple(_pid) != FALSE_A -> endorsers[endorsedTriple(_pid)] = endorsers[endorsedTriple(_pid)] | 1 << _pid
	:: else
	fi
}

/* To keep the state small, a seat takes the worst pace: it endorses as soon as it may, and applies the log only in order to close. */
active [HONEST_COUNT] proctype seat() {
	do
	:: atomic { view[_pid] == OPEN && stored[_pid] == NONE ->
		if
		:: isValid[A] -> stored[_pid] = A
		:: isValid[B] -> stored[_pid] = B
		:: stored[_pid] = FALSE_A
		fi;
		isSynced[_pid] = _pid > 1 || hasCrashed; /* No other seat can lose a write. */
		if
#ifdef NO_SYNC
		:: true -> endorse()
#endif
		:: isSynced[_pid] -> endorse()
		:: else
		fi }
	:: d_step { stored[_pid] != NONE && !isSynced[_pid] -> isSynced[_pid] = 1; endorse() }
	:: d_step { phase == CLOSING && !hasClosed[_pid] && mayClose(_pid) ->
		view[_pid] = CLOSING;
		if
		:: isValid[stored[_pid]] -> endJob(stored[_pid])
		:: else -> hasClosed[_pid] = 1; closeCount++
		fi }
	od
}

active proctype environment() {
	do
	/* The honest replica votes once for the acceptance that the assignment names. After a restart it has another nonce. */
	:: atomic {
#ifndef SECOND_TRIPLE
		!isValid[A] && !isValid[B] ->
#endif
		if
		:: isValid[A] = 1
		:: isValid[B] = 1
		fi }

	/* The qualifying triple decides at once, from counted votes or from a liar's close. */
	:: d_step { phase < CLOSED && isValid[A] -> endJob(A) }
	:: d_step { phase < CLOSED && isValid[B] -> endJob(B) }
	/* An extension, another triple, the deadline or an amendment asks for the closes. */
	:: d_step { phase == OPEN -> phase = CLOSING }
	:: d_step { phase == CLOSING && closeCount + FAULTY_COUNT >= CLOSE_QUORUM -> phase = CLOSED }
	/* Hedges and repeated runs can then give any output, and the job can fail. */
	:: atomic { phase == CLOSED ->
		if
		:: endJob(A)
		:: endJob(B)
		:: endJob(FAILURE)
		fi }
#ifdef HEDGE_WITHOUT_CLOSES
	:: d_step { phase == CLOSING -> endJob(B) }
#endif

	/* By symmetry, seat 0 loses its disk, and seat 0 or 1 crashes or is replaced. A wiped seat resumes at the log's present state. */
	:: d_step { !hasWiped -> hasWiped = 1; stored[0] = NONE; isSynced[0] = 0; view[0] = phase; isIncomplete[0] = 1 }
	:: atomic { !hasCrashed -> hasCrashed = 1;
		byte crashed;
		select(crashed : 0 .. 1);
		stored[crashed] = (isSynced[crashed] -> stored[crashed] : NONE);
#ifdef NO_REPLAY
		view[crashed] = OPEN;
#endif
		crashed = 0 }
	:: atomic {
#ifndef EPOCH_KEEPS_OPEN_JOB
		phase >= CLOSED &&
#endif
		!hasEpochEnded -> hasEpochEnded = 1;
		byte replaced;
		select(replaced : 0 .. 1);
		stored[replaced] = NONE; isSynced[replaced] = 0; isIncomplete[replaced] = 0; view[replaced] = phase;
		replaced = 0 }

	:: d_step { hasCertificate(A) || hasCertificate(B) ->
		assert(!hasCertificate(A) || !hasCertificate(B));
		assert(phase != ENDED || hasCertificate(outcome))
#ifndef IGNORE_READS
		; assert(pendingCount + FAULTY_COUNT < QUORUM)
#endif
		}
	od
}
