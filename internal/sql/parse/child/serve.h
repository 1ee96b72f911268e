// What a node and its parser processes say to each other. Each header is followed by size bytes.

#include <stdint.h>

// CHILD_VARIABLE is set in the environment of a child.
#define CHILD_VARIABLE "TIDEWATER_PARSER_PROCESS"

enum operation { PARSE, DEPARSE };

struct request {
	uint64_t size;
	// The child ends if the request takes more bytes of memory, or seconds of CPU.
	uint64_t memory;
	uint32_t seconds;
	uint32_t operation;
};

struct reply {
	uint64_t size;
	// If failed is set, the bytes are a message about the character at position.
	uint32_t failed;
	int32_t position;
};
