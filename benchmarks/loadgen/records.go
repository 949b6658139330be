package main

import (
	"encoding/binary"
	"log"
	"math"
	"strconv"
)

const (
	evidenceCount = 200
	testCaseCount = 190 // the other IDs are observations
	privateCount  = 20  // IDs of one worker alone, in the shared and inherited patterns
	lineageDepth  = 6
	zipfItemCount = 1_000_000
	itemStddev    = 0.3
	trueScore     = 0.7
)

var fanouts = [lineageDepth]uint64{1, 8, 5, 5, 4, 4}

// RunSpec determines every byte of a run's records, so they can be regenerated for verification.
type RunSpec struct {
	RunID         string      `json:"run_id"`
	Seed          uint64      `json:"seed"`
	Evidence      string      `json:"evidence"`
	WorkerCount   int         `json:"worker_count"` // with Evaluation, the number of records
	Shape         Shape       `json:"shape"`
	Evaluation    *Evaluation `json:"evaluation,omitempty"`
	evaluationRun *evaluationRun
	commonIDs     [][]byte // the text of the first items, if all records have the same
}

// prepareRecords computes what all records share, which is most of a record's cost.
func (spec *RunSpec) prepareRecords() {
	if spec.Evaluation != nil {
		spec.evaluationRun = newEvaluationRun(*spec.Evaluation, spec.Seed)
		return
	}
	if spec.Evidence != "shared" {
		return
	}
	var r record
	r.generate(spec, 0)
	for _, item := range r.items[:evidenceCount-privateCount] {
		spec.commonIDs = append(spec.commonIDs, append(spec.Shape.getIDWriter()([]byte{'"'}, item), '"'))
	}
}

// record holds each evidence ID as a 64-bit item, which the encoders expand to 256 bits.
type record struct {
	items               [evidenceCount]uint64
	path                [lineageDepth]uint64
	estimate, precision float64
}

// Drawing one rank from each of these geometric ranges includes an item with probability
// proportional to 1/rank (capped at 1), and never twice.
var zipfBounds = func() (bounds [evidenceCount + 1]uint64) {
	for index := 1; index <= evidenceCount; index++ {
		bound := math.Pow(zipfItemCount, float64(index)/evidenceCount)
		bounds[index] = max(bounds[index-1]+1, uint64(bound))
	}
	return
}()

// hashPair is the SplitMix64 output at position index of the sequence that starts at seed.
func hashPair(seed, index uint64) uint64 {
	value := seed + (index+1)*0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

func toUnitInterval(bits uint64) float64 { return float64(int64(bits>>11)) / (1 << 53) }

func fillItems(items []uint64, seed uint64) {
	for index := range items {
		items[index] = hashPair(seed, uint64(index))
	}
}

func (r *record) generate(spec *RunSpec, worker int) {
	rootSeed := hashPair(spec.Seed, 0)
	workerSeed := hashPair(hashPair(spec.Seed, 1), uint64(worker))
	for level, fanout := range fanouts {
		r.path[level] = hashPair(^workerSeed, uint64(level)) % fanout
	}
	fillItems(r.items[:], workerSeed)
	common := r.items[:evidenceCount-privateCount]
	switch spec.Evidence {
	case "distinct":
	case "shared":
		fillItems(common, rootSeed)
	case "inherited":
		forkSeed, levelSize := rootSeed, len(common)/lineageDepth
		for level, child := range r.path {
			forkSeed = hashPair(^forkSeed, child)
			fillItems(common[level*levelSize:][:levelSize], forkSeed)
		}
	case "zipf":
		for index, item := range r.items {
			rank := zipfBounds[index] + item%(zipfBounds[index+1]-zipfBounds[index])
			r.items[index] = hashPair(rootSeed, rank)
		}
	default:
		log.Fatalf("evidence must be shared, inherited, zipf or distinct, got %q", spec.Evidence)
	}
	// An item has one score, so workers that share evidence share its noise.
	noise := 0.0
	for _, item := range r.items {
		noise += toUnitInterval(item) - 0.5
	}
	stddev := itemStddev * (0.9 + 0.2*toUnitInterval(workerSeed))
	r.estimate = trueScore + stddev*math.Sqrt(12)*noise/evidenceCount
	r.precision = evidenceCount / (stddev * stddev)
}

// encodeHex returns the low nibbles of the eight bytes of bits as eight hexadecimal digits.
func encodeHex(bits uint64) uint64 {
	const ones = 0x0101010101010101
	nibbles := bits & (0x0f * ones)
	return nibbles + '0'*ones + ((nibbles+6*ones)>>4&ones)*('a'-'0'-10)
}

// appendItems starts at a different item for each worker, so shared IDs are not in a fixed order.
// texts holds the quoted IDs of the first items. With appendValue, the items are the members of an object.
func appendItems(buffer []byte, items []uint64, texts [][]byte, worker int, shape *Shape, appendValue itemWriter) []byte {
	appendID := shape.getIDWriter()
	index := worker % len(items)
	for range items {
		if index < len(texts) {
			buffer = append(buffer, texts[index]...)
		} else {
			buffer = append(appendID(append(buffer, '"'), items[index]), '"')
		}
		if appendValue != nil {
			buffer = appendValue(append(buffer, ':'), items[index])
		}
		buffer = append(buffer, ',')
		if index++; index == len(items) {
			index = 0
		}
	}
	return buffer[:len(buffer)-1]
}

// appendFields appends the JSON members other than evidence, scores, tags and metadata.
func (r *record) appendFields(buffer []byte, worker int, hasMean bool) []byte {
	buffer = strconv.AppendInt(append(buffer, `"worker_id":"w-`...), int64(worker), 10)
	buffer = append(buffer, '"')
	if hasMean {
		buffer = strconv.AppendFloat(append(buffer, `,"estimate":`...), r.estimate, 'f', -1, 64)
		buffer = strconv.AppendFloat(append(buffer, `,"precision":`...), r.precision, 'f', -1, 64)
		buffer = strconv.AppendInt(append(buffer, `,"sample_count":`...), evidenceCount, 10)
	}
	buffer = append(buffer, `,"lineage":["snapshot`...)
	for level := 1; level < lineageDepth; level++ {
		buffer = append(buffer, `","fork`...)
		for _, child := range r.path[1 : level+1] {
			buffer = append(buffer, '-', byte('0'+child))
		}
	}
	return append(buffer, `"]`...)
}

// appendJSONRecord appends one line. With the default shape it has about 13.6 KB.
func appendJSONRecord(buffer []byte, spec *RunSpec, worker int) []byte {
	if spec.evaluationRun != nil {
		return spec.evaluationRun.appendRecord(buffer, worker)
	}
	var r record
	r.generate(spec, worker)
	shape, workerSeed := &spec.Shape, hashPair(hashPair(spec.Seed, 2), uint64(worker))
	appendScore := shape.getScoreWriter(workerSeed)
	buffer = r.appendFields(append(buffer, '{'), worker, appendScore == nil)
	if appendScore == nil {
		buffer = appendItems(append(buffer, `,"evidence":{"test_case":[`...), r.items[:testCaseCount], spec.commonIDs, worker, shape, nil)
		buffer = appendItems(append(buffer, `],"observation":[`...), r.items[testCaseCount:], nil, worker, shape, nil)
		buffer = append(buffer, ']')
	} else {
		buffer = appendItems(append(buffer, `,"scores":{`...), r.items[:], spec.commonIDs, worker, shape, appendScore)
		if shape.HasTags {
			buffer = appendItems(append(buffer, `},"tags":{`...), r.items[:], spec.commonIDs, worker, shape, appendTags)
		}
	}
	buffer = appendMetadata(append(buffer, '}'), shape.MetadataBytes, workerSeed)
	return append(buffer, "}\n"...)
}

// appendBinaryRecord appends about 6.6 KB, with 32 bytes for each ID. Peers store it unparsed.
func appendBinaryRecord(buffer []byte, spec *RunSpec, worker int) []byte {
	var r record
	r.generate(spec, worker)
	for _, item := range r.items {
		for word := range uint64(4) {
			buffer = binary.LittleEndian.AppendUint64(buffer, hashPair(item, word))
		}
	}
	return r.appendFields(buffer, worker, true)
}
