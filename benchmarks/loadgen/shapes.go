package main

import (
	"encoding/base64"
	"encoding/binary"
	"log"
	"strconv"
)

// Shape determines how a record is written, but not which items it holds.
type Shape struct {
	IDs           string  `json:"ids"`            // sha256, sha1, uuid, base64 or name
	Scores        string  `json:"scores"`         // none, pass-fail or graded
	NoiseFraction float64 `json:"noise_fraction"` // of the scores, drawn again by each worker
	HasTags       bool    `json:"has_tags"`
	MetadataBytes int     `json:"metadata_bytes"`
}

type itemWriter func(buffer []byte, item uint64) []byte

var repositories = [...]string{
	"astropy", "django", "flask", "matplotlib", "pylint", "pytest",
	"requests", "scikit-learn", "seaborn", "sphinx", "sympy", "xarray",
}

func getRepository(item uint64) string { return repositories[item%uint64(len(repositories))] }

func formatDigits(item uint64) (digits [64]byte) {
	for word := range 4 {
		bits := hashPair(item, uint64(word))
		binary.LittleEndian.PutUint64(digits[word*16:], encodeHex(bits))
		binary.LittleEndian.PutUint64(digits[word*16+8:], encodeHex(bits>>4))
	}
	return
}

func (s *Shape) getIDWriter() itemWriter {
	switch s.IDs {
	case "sha256", "sha1":
		length := 64
		if s.IDs == "sha1" {
			length = 40
		}
		return func(buffer []byte, item uint64) []byte {
			digits := formatDigits(item)
			return append(buffer, digits[:length]...)
		}
	case "uuid":
		return func(buffer []byte, item uint64) []byte {
			digits := formatDigits(item)
			digits[8], digits[13], digits[18], digits[23] = '-', '-', '-', '-'
			return append(buffer, digits[:36]...)
		}
	case "base64":
		return func(buffer []byte, item uint64) []byte {
			var digest [32]byte
			for word := range 4 {
				binary.LittleEndian.PutUint64(digest[word*8:], hashPair(item, uint64(word)))
			}
			return base64.StdEncoding.AppendEncode(buffer, digest[:])
		}
	case "name":
		return func(buffer []byte, item uint64) []byte {
			repository := getRepository(item)
			buffer = append(append(append(buffer, repository...), "__"...), repository...)
			return strconv.AppendUint(append(buffer, '-'), item>>20, 10)
		}
	}
	log.Fatalf("ids must be sha256, sha1, uuid, base64 or name, got %q", s.IDs)
	return nil
}

// getScoreWriter returns nil if the record carries only a mean.
func (s *Shape) getScoreWriter(workerSeed uint64) itemWriter {
	drawUniform := func(item uint64) float64 {
		if draw := hashPair(workerSeed, item); toUnitInterval(draw) < s.NoiseFraction {
			return toUnitInterval(hashPair(draw, 0))
		}
		return toUnitInterval(hashPair(item, 4))
	}
	switch s.Scores {
	case "none":
		return nil
	case "pass-fail":
		return func(buffer []byte, item uint64) []byte {
			if drawUniform(item) < trueScore {
				return append(buffer, '1')
			}
			return append(buffer, '0')
		}
	case "graded":
		return func(buffer []byte, item uint64) []byte {
			return strconv.AppendInt(append(buffer, "0."...), 4000+int64(6000*drawUniform(item)), 10)
		}
	}
	log.Fatalf("scores must be none, pass-fail or graded, got %q", s.Scores)
	return nil
}

func appendTags(buffer []byte, item uint64) []byte {
	return append(append(append(buffer, `{"repo":"`...), getRepository(item)...), `"}`...)
}

// appendMetadata appends an object of about size bytes, whose keys are not in sorted order.
func appendMetadata(buffer []byte, size int, workerSeed uint64) []byte {
	if size == 0 {
		return buffer
	}
	buffer = append(buffer, `,"metadata":{"attempt":1`...)
	for start, step := len(buffer), uint64(0); len(buffer)-start < size; step++ {
		bits := hashPair(workerSeed, step)
		digits := formatDigits(bits)
		buffer = strconv.AppendUint(append(buffer, `,"step-`...), step, 10)
		buffer = append(append(buffer, `":{"tool":"bash","output":"`...), digits[:]...)
		buffer = strconv.AppendFloat(append(buffer, `","seconds":`...), float64(bits%10000)/100, 'f', -1, 64)
		buffer = append(buffer, '}')
	}
	return append(buffer, '}')
}
