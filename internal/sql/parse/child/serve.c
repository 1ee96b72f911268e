// The child's side: it answers requests on its standard input, a socket, until that is closed. It is
// the node's own binary, but never starts Go's runtime, so it is ready in a millisecond or two.

#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <unistd.h>
#ifdef __linux__
#include <sys/prctl.h>
#endif

#include "serve.h"

// libpg_query's public interface, as far as it is used. Cgo cannot include another module's headers.
struct error {
	char *message, *function, *file;
	int line, position;
	char *context;
};
struct bytes {
	size_t size;
	char *data;
};
struct parsed {
	struct bytes tree;
	char *warnings;
	struct error *error;
};
struct deparsed {
	char *text;
	struct error *error;
};
struct parsed pg_query_parse_protobuf(const char *text);
void pg_query_free_protobuf_parse_result(struct parsed);
struct deparsed pg_query_deparse_protobuf(struct bytes tree);
void pg_query_free_deparse_result(struct deparsed);

static void receive(void *into, size_t size) {
	for (char *at = into; size > 0;) {
		ssize_t n = read(STDIN_FILENO, at, size);
		if (n > 0) {
			at += n;
			size -= n;
		} else if (n == 0 || errno != EINTR) {
			_exit(0);
		}
	}
}

static void send_reply(struct reply head, char *body) {
	struct iovec parts[] = {{&head, sizeof head}, {body, head.size}};
	while (parts[0].iov_len + parts[1].iov_len > 0) {
		ssize_t n = writev(STDIN_FILENO, parts, 2);
		if (n < 0 && errno != EINTR) {
			_exit(0);
		}
		for (int i = 0; i < 2 && n > 0; i++) {
			size_t taken = (size_t)n < parts[i].iov_len ? (size_t)n : parts[i].iov_len;
			parts[i].iov_base = (char *)parts[i].iov_base + taken;
			parts[i].iov_len -= taken;
			n -= taken;
		}
	}
}

static void answer(struct error *error, char *data, size_t size) {
	if (error != NULL) {
		send_reply((struct reply){strlen(error->message), 1, error->position}, error->message);
	} else {
		send_reply((struct reply){size, 0, 0}, data);
	}
}

static void limit(int resource, rlim_t value) {
	struct rlimit now;
	if (getrlimit(resource, &now) == 0) {
		now.rlim_cur = value < now.rlim_max ? value : now.rlim_max;
		setrlimit(resource, &now);
	}
}

// mapped returns the size of the address space, or 0 where the system does not tell.
static size_t mapped(void) {
	size_t pages = 0;
	FILE *figures = fopen("/proc/self/statm", "r");
	if (figures != NULL) {
		if (fscanf(figures, "%zu", &pages) != 1) {
			pages = 0;
		}
		fclose(figures);
	}
	return pages * sysconf(_SC_PAGESIZE);
}

static void serve(void) {
	// To end is how the child reports a request that passes its limits, so that must leave no core file.
	limit(RLIMIT_CORE, 0);
#ifdef __linux__
	prctl(PR_SET_DUMPABLE, 0);
	prctl(PR_SET_NAME, "tidewater-parse");
#endif
	// A terminal or a service manager signals the node's children along with the node, which needs them while it
	// drains. A new child's end would be blamed on its input.
	int for_the_node[] = {SIGHUP, SIGINT, SIGTERM, SIGUSR1, SIGUSR2};
	for (size_t i = 0; i < sizeof for_the_node / sizeof *for_the_node; i++) {
		signal(for_the_node[i], SIG_IGN);
	}
	limit(RLIMIT_STACK, 16 << 20);
	size_t baseline = mapped();
	for (;;) {
		struct request request;
		receive(&request, sizeof request);
		if (baseline > 0) {
			limit(RLIMIT_AS, baseline + request.memory);
		}
		struct itimerval allowed = {.it_value = {.tv_sec = request.seconds}};
		setitimer(ITIMER_PROF, &allowed, NULL);

		char *input = malloc(request.size + 1);
		if (input == NULL) {
			_exit(1);
		}
		receive(input, request.size);
		input[request.size] = 0;
		if (request.operation == PARSE) {
			struct parsed result = pg_query_parse_protobuf(input);
			answer(result.error, result.tree.data, result.tree.size);
			pg_query_free_protobuf_parse_result(result);
		} else {
			struct deparsed result = pg_query_deparse_protobuf((struct bytes){request.size, input});
			answer(result.error, result.text, result.text == NULL ? 0 : strlen(result.text));
			pg_query_free_deparse_result(result);
		}
		free(input);
	}
}

__attribute__((constructor)) static void serve_if_child(void) {
	if (getenv(CHILD_VARIABLE) != NULL) {
		serve();
	}
}
