// SoftHSM2, with what it lacks of a real HSM. Files in the folder $HSM give the orders:
//   hang    no signature is made while it exists
//   locks   the token warns after two wrong PINs, and locks after three
// Each wrong PIN adds a byte to the file `wrong`.
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

typedef unsigned long word;
typedef word (*function)();
enum { GET_TOKEN_INFO = 6, LOGIN = 18, SIGN = 43, FUNCTIONS = 68 };
enum { PIN_INCORRECT = 0xa0, FINAL_TRY = 0x20000, LOCKED = 0x40000, FLAGS_AT = 96 };
static struct list { unsigned char version[2]; function at[FUNCTIONS]; } *real, own;

static long size_of(const char *name) {
    char path[4096];
    struct stat file;
    snprintf(path, sizeof path, "%s/%s", getenv("HSM"), name);
    return stat(path, &file) ? -1 : file.st_size;
}

static word get_token_info(word slot, char *info) {
    word outcome = real->at[GET_TOKEN_INFO](slot, info);
    long wrong = size_of("locks") < 0 ? 0 : size_of("wrong");
    *(word *)(info + FLAGS_AT) |= wrong > 2 ? LOCKED : wrong == 2 ? FINAL_TRY : 0;
    return outcome;
}

static word log_in(word session, word user, char *pin, word length) {
    word outcome = real->at[LOGIN](session, user, pin, length);
    if (outcome == PIN_INCORRECT) {
        char path[4096];
        snprintf(path, sizeof path, "%s/wrong", getenv("HSM"));
        FILE *file = fopen(path, "a");
        fputc('x', file);
        fclose(file);
    }
    return outcome;
}

static word sign(word session, char *data, word length, char *signature, word *room) {
    while (size_of("hang") >= 0) usleep(10000);
    return real->at[SIGN](session, data, length, signature, room);
}

word C_GetFunctionList(struct list **list) {
    void *library = dlopen("/usr/lib/softhsm/libsofthsm2.so", RTLD_NOW);
    ((function)dlsym(library, "C_GetFunctionList"))(&real);
    own = *real;
    own.at[GET_TOKEN_INFO] = get_token_info, own.at[LOGIN] = log_in, own.at[SIGN] = sign;
    *list = &own;
    return 0;
}
