package main

import (
	"cmp"
	"fmt"
	"log"
	"math"
	"slices"
	"strconv"
	"sync"
)

const (
	commonTestCount    = 180 // realistic: tests of every worker
	extraTestCount     = 20  // realistic: one from each block of extraBlockSize further tests
	extraBlockSize     = 1000
	observationCount   = 10
	promptCount        = 7
	trialCount         = 8 // single-task: workers of each test
	candidateAdvantage = 0.15
)

var (
	forkCounts   = [...]int{16, 80, 400, 2000, 8000} // at each depth below the root
	languages    = [...]string{"python", "python", "python", "typescript", "typescript", "go", "rust"}
	difficulties = [...]string{"hard", "medium", "easy"}
)

// Evaluation describes a run of an agent evaluation. It replaces the Shape and Evidence of a RunSpec.
type Evaluation struct {
	Shape              string   `json:"shape"` // realistic or single-task
	PlannedWorkerCount int      `json:"planned_worker_count"`
	SuiteSeed          uint64   `json:"suite_seed"`   // runs that share it give each worker the same tests
	Declarations       []string `json:"declarations"` // of trial, retry, roster and missing_score
	IsBaseline         bool     `json:"is_baseline"`
}

type testCase struct {
	quotedID, repository, tagsJSON string
	effect                         float64
}

// execution is one record: a worker's first execution, or its retry.
type execution struct {
	worker, retry int
	arrivalTime   float64
}

// evaluationRun generates the records of one run.
type evaluationRun struct {
	Evaluation
	seed              uint64
	isSingleTask      bool
	nullFraction      float64
	tests             []testCase
	executions        []execution // in order of arrival
	hasMissingWorkers bool
}

// toNormal returns the standardized sum of the four 16-bit words of bits, which is nearly normal.
func toNormal(bits uint64) float64 {
	sum := bits&0xffff + bits>>16&0xffff + bits>>32&0xffff + bits>>48
	return (float64(sum)/0xffff - 2) * math.Sqrt(3)
}

type suiteKey struct {
	seed         uint64
	testCount    int
	isSingleTask bool
}

var suites sync.Map // suiteKey to []testCase

func getSuite(key suiteKey) []testCase {
	if tests, isCached := suites.Load(key); isCached {
		return tests.([]testCase)
	}
	tests := make([]testCase, key.testCount)
	for index := range tests {
		seed := hashPair(hashPair(key.seed, 0), uint64(index))
		position := toUnitInterval(hashPair(seed, 0))
		cluster := uint64(32 * position)
		if key.isSingleTask {
			cluster = uint64(200 * math.Pow(position, 3)) // The largest has 17% of the tests.
		}
		test := &tests[index]
		test.effect = toNormal(hashPair(seed, 1)) + 0.3*toNormal(hashPair(hashPair(key.seed, 1), cluster))
		test.repository = fmt.Sprintf("%s%d", getRepository(cluster), cluster)
		test.quotedID = fmt.Sprintf(`"%s__%s-%d"`, test.repository, test.repository, 10000+index)
		test.tagsJSON = fmt.Sprintf(`{"repo":%q}`, test.repository)
		if key.isSingleTask {
			test.tagsJSON = fmt.Sprintf(`{"repo":%q,"language":%q,"difficulty":%q}`, test.repository,
				languages[cluster%uint64(len(languages))], difficulties[int(min(2, max(0, test.effect+1.5)))])
		}
	}
	suites.Store(key, tests)
	return tests
}

func newEvaluationRun(evaluation Evaluation, seed uint64) *evaluationRun {
	e := &evaluationRun{Evaluation: evaluation, seed: seed, nullFraction: 0.02}
	testCount, retryFraction, missingFraction := commonTestCount+extraTestCount*extraBlockSize, 0.05, 0.0
	switch e.Shape {
	case "realistic":
	case "single-task":
		e.isSingleTask, e.nullFraction = true, 0.02+0.04*toUnitInterval(hashPair(seed, 0))
		testCount, retryFraction, missingFraction = (e.PlannedWorkerCount+trialCount-1)/trialCount, 0.01, 0.004
	default:
		log.Fatalf("shape must be realistic or single-task, got %q", e.Shape)
	}
	e.tests = getSuite(suiteKey{e.SuiteSeed, testCount, e.isSingleTask})
	for worker := range e.PlannedWorkerCount {
		workerSeed := hashPair(hashPair(seed, 1), uint64(worker))
		drawUniform := func(index uint64) float64 { return toUnitInterval(hashPair(workerSeed, index)) }
		if worker > 0 && drawUniform(0) < missingFraction {
			e.hasMissingWorkers = true
			continue
		}
		first := execution{worker, 0, drawUniform(1)}
		// A failing rollout runs longer, so the last third of the arrival times has no first pass.
		if e.isSingleTask && !e.drawFirstOutcome(first).isResolved {
			first.arrivalTime += 0.5
		}
		e.executions = append(e.executions, first)
		retry := execution{worker, 1, first.arrivalTime + 0.2*drawUniform(3)}
		// Metadata is no part of a record's ID, so two executions with only nulls would be one record.
		isSameRecord := e.isSingleTask && e.drawFirstOutcome(first).isNull && e.drawFirstOutcome(retry).isNull
		if drawUniform(2) < retryFraction && !isSameRecord {
			e.executions = append(e.executions, retry)
		}
	}
	slices.SortStableFunc(e.executions, func(a, b execution) int { return cmp.Compare(a.arrivalTime, b.arrivalTime) })
	return e
}

func (e *evaluationRun) isDeclared(name string) bool { return slices.Contains(e.Declarations, name) }

// appendTestIndexes appends the indexes in e.tests of the tests of worker, in ascending order.
func (e *evaluationRun) appendTestIndexes(indexes []int, worker int) []int {
	if e.isSingleTask {
		return append(indexes, worker/trialCount)
	}
	for index := range commonTestCount {
		indexes = append(indexes, index)
	}
	seed := hashPair(hashPair(e.SuiteSeed, 2), uint64(worker))
	for block := range extraTestCount {
		indexes = append(indexes, commonTestCount+block*extraBlockSize+int(hashPair(seed, uint64(block))%extraBlockSize))
	}
	return indexes
}

func (e *evaluationRun) getFirstTestIndex(worker int) int {
	if e.isSingleTask {
		return worker / trialCount
	}
	return 0
}

// getFork returns the index of the ancestor of worker. At depth 0, forks hold 3% to 25% of the workers.
func (e *evaluationRun) getFork(worker, depth int) int {
	return worker * worker * forkCounts[depth] / (e.PlannedWorkerCount * e.PlannedWorkerCount)
}

func (e *evaluationRun) computeAbility(worker int) float64 {
	ability := 0.3
	if !e.IsBaseline {
		ability += candidateAdvantage
	}
	if !e.isSingleTask {
		for depth := range forkCounts {
			ability += 0.05 * toNormal(hashPair(hashPair(e.seed, uint64(10+depth)), uint64(e.getFork(worker, depth))))
		}
	}
	return ability
}

func (e *evaluationRun) getExecutionSeed(x execution) uint64 {
	return hashPair(hashPair(e.seed, uint64(2+x.retry)), uint64(x.worker))
}

type outcome struct {
	isNull, isResolved bool
	tokenCount         int64
}

func (e *evaluationRun) drawOutcome(executionSeed uint64, ability float64, testIndex int) outcome {
	seed, effect := hashPair(executionSeed, uint64(testIndex)), e.tests[testIndex].effect
	if toUnitInterval(seed) < e.nullFraction {
		return outcome{isNull: true}
	}
	return outcome{
		isResolved: ability+effect+toNormal(hashPair(seed, 0)) > 0,
		tokenCount: int64(math.Exp(10 - 0.2*effect + 0.5*toNormal(hashPair(seed, 1)))),
	}
}

func (e *evaluationRun) drawFirstOutcome(x execution) outcome {
	return e.drawOutcome(e.getExecutionSeed(x), e.computeAbility(x.worker), e.getFirstTestIndex(x.worker))
}

func (e *evaluationRun) appendMetrics(buffer []byte, o outcome) []byte {
	if o.isNull {
		buffer = append(buffer, `{"resolved":null,"cost":null,"tokens":null`...)
		if e.isSingleTask {
			buffer = append(buffer, `,"steps":null,"seconds":null`...)
		}
		return append(buffer, '}')
	}
	resolved, cost := byte('0'), o.tokenCount*6/100 // in units of 0.0001
	if o.isResolved {
		resolved = '1'
	}
	buffer = append(append(buffer, `{"resolved":`...), resolved)
	buffer = strconv.AppendInt(append(buffer, `,"cost":`...), cost/10000, 10)
	buffer = strconv.AppendInt(buffer, 10000+cost%10000, 10)
	buffer[len(buffer)-5] = '.'
	buffer = strconv.AppendInt(append(buffer, `,"tokens":`...), o.tokenCount, 10)
	if e.isSingleTask {
		buffer = fmt.Appendf(buffer, `,"steps":%d,"seconds":%.2f`, 1+o.tokenCount/900+o.tokenCount%7, float64(o.tokenCount)/70)
	}
	return append(buffer, '}')
}

func formatWorkerID(worker int) string { return fmt.Sprintf("sandbox-%06d", worker) }

// appendIdentity appends the JSON members that a record shares with its roster entry.
func (e *evaluationRun) appendIdentity(buffer []byte, worker int) []byte {
	buffer = fmt.Appendf(buffer, `"worker_id":%q,"lineage":["snapshot`, formatWorkerID(worker))
	trial := worker
	if e.isSingleTask {
		buffer, trial = fmt.Appendf(buffer, "-%d", worker/trialCount), worker%trialCount
	} else {
		for depth := range forkCounts {
			buffer = fmt.Appendf(buffer, `","fork-%d-%d`, depth, e.getFork(worker, depth))
		}
	}
	buffer = append(buffer, `"]`...)
	if e.isDeclared("trial") {
		buffer = fmt.Appendf(buffer, `,"trial":"seed-%d"`, trial)
	}
	return buffer
}

// appendRecord appends the line of e.executions[recordIndex].
func (e *evaluationRun) appendRecord(buffer []byte, recordIndex int) []byte {
	x := e.executions[recordIndex]
	seed, ability := e.getExecutionSeed(x), e.computeAbility(x.worker)
	buffer = e.appendIdentity(append(buffer, '{'), x.worker)
	if x.retry > 0 && e.isDeclared("retry") {
		buffer = fmt.Appendf(buffer, `,"retry":%d`, x.retry)
	}
	if e.isSingleTask {
		buffer = fmt.Appendf(buffer, `,"metadata":{"execution_id":"%016x"}`, seed)
	} else {
		model := "candidate"
		if e.IsBaseline {
			model = "baseline"
		}
		buffer = fmt.Appendf(buffer, `,"evidence":{"prompt":["system-v%d"],"base_model":[%q],"observation":[`, x.worker%promptCount, model)
		for index := range uint64(observationCount) {
			digits := formatDigits(hashPair(^seed, index))
			buffer = append(append(append(buffer, '"'), digits[:]...), `",`...)
		}
		buffer = append(buffer[:len(buffer)-1], "]}"...)
	}
	testIndexes := e.appendTestIndexes(make([]int, 0, commonTestCount+extraTestCount), x.worker)
	buffer = append(buffer, `,"scores":{`...)
	for _, index := range testIndexes {
		buffer = append(append(buffer, e.tests[index].quotedID...), ':')
		buffer = append(e.appendMetrics(buffer, e.drawOutcome(seed, ability, index)), ',')
	}
	buffer = append(buffer[:len(buffer)-1], `},"tags":{`...)
	for _, index := range testIndexes {
		buffer = append(append(buffer, e.tests[index].quotedID...), ':')
		buffer = append(append(buffer, e.tests[index].tagsJSON...), ',')
	}
	return append(buffer[:len(buffer)-1], "}}\n"...)
}
