package erasure

// Arithmetic in GF(2^8) with generator 2. Addition is XOR.
const (
	fieldPolynomial = 0x11D
	groupOrder      = 255
)

// exponentials covers three periods, so the sum of three logarithms is a valid
// index. logarithms[0] is 0.
var exponentials, logarithms = buildFieldTables()

func buildFieldTables() (exponentials [3 * groupOrder]byte, logarithms [256]byte) {
	element := 1
	for power := range exponentials {
		exponentials[power] = byte(element)
		logarithms[element] = byte(power % groupOrder)
		element <<= 1
		if element > 0xFF {
			element ^= fieldPolynomial
		}
	}
	return exponentials, logarithms
}

func multiply(left, right byte) byte {
	if left == 0 || right == 0 {
		return 0
	}
	return exponentials[int(logarithms[left])+int(logarithms[right])]
}

func invert(element byte) byte { return exponentials[groupOrder-int(logarithms[element])] }
