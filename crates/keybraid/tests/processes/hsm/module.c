// SoftHSM2, with what it lacks of a real HSM. Files in the folder $HSM give the orders:
//   hang    no signature is made while it exists
//   busy    likewise, but the thread stays inside SoftHSM2, and an exit takes its time. The file `inside` shows such a thread.
//   slow    signatures are made one at a time, and take 700 ms each
//   locks   the token warns after two wrong PINs, and locks after three
// Each wrong PIN adds a byte to the file `wrong`, and each session one to `opened` and one to `closed`.
#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

typedef unsigned long word;
typedef word (*function)();
enum { GET_TOKEN_INFO = 6, OPEN_SESSION = 12, CLOSE_SESSION = 13, GET_SESSION_INFO = 15, LOGIN = 18, SIGN = 43, FUNCTIONS = 68 };
enum { PIN_INCORRECT = 0xa0, FINAL_TRY = 0x20000, LOCKED = 0x40000, FLAGS_AT = 96 };
static struct list { unsigned char version[2]; function at[FUNCTIONS]; } *real, own;

static long size_of(const char *name) {
    char path[4096];
    struct stat file;
    snprintf(path, sizeof path, "%s/%s", getenv("HSM"), name);
    return stat(path, &file) ? -1 : file.st_size;
}

static void add_byte(const char *name) {
    char path[4096];
    snprintf(path, sizeof path, "%s/%s", getenv("HSM"), name);
    FILE *file = fopen(path, "a");
    if (!file) return;
    fputc('x', file);
    fclose(file);
}

static word get_token_info(word slot, char *info) {
    word outcome = real->at[GET_TOKEN_INFO](slot, info);
    long wrong = size_of("locks") < 0 ? 0 : size_of("wrong");
    *(word *)(info + FLAGS_AT) |= wrong > 2 ? LOCKED : wrong == 2 ? FINAL_TRY : 0;
    return outcome;
}

static word open_session(word slot, word flags, void *application, void *notify, word *session) {
    word outcome = real->at[OPEN_SESSION](slot, flags, application, notify, session);
    if (!outcome) add_byte("opened");
    return outcome;
}

static word close_session(word session) {
    add_byte("closed");
    return real->at[CLOSE_SESSION](session);
}

static word log_in(word session, word user, char *pin, word length) {
    word outcome = real->at[LOGIN](session, user, pin, length);
    if (outcome == PIN_INCORRECT) add_byte("wrong");
    return outcome;
}

static word sign(word session, char *data, word length, char *signature, word *room) {
    while (size_of("hang") >= 0) usleep(10000);
    static pthread_mutex_t chip = PTHREAD_MUTEX_INITIALIZER;
    if (signature && size_of("slow") >= 0) pthread_mutex_lock(&chip), usleep(700000), pthread_mutex_unlock(&chip);
    if (size_of("busy") >= 0) add_byte("inside");
    for (word info[8]; size_of("busy") >= 0; usleep(100)) real->at[GET_SESSION_INFO](session, info);
    return real->at[SIGN](session, data, length, signature, room);
}

// This runs after SoftHSM2's own destructors.
__attribute__((destructor)) static void linger(void) {
    if (size_of("busy") >= 0) usleep(300000);
}

word C_GetFunctionList(struct list **list) {
    void *library = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    ((function)dlsym(library, "C_GetFunctionList"))(&real);
    own = *real;
    own.at[GET_TOKEN_INFO] = get_token_info, own.at[LOGIN] = log_in, own.at[SIGN] = sign;
    own.at[OPEN_SESSION] = open_session, own.at[CLOSE_SESSION] = close_session;
    *list = &own;
    return 0;
}
